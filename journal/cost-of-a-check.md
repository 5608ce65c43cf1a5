# The cost of a check

**The problem.** Under steady load a batch of seven orders took five HTTP requests with two endpoints, and seven with three. Each check had a request for the head beside it, to every endpoint.

A busy executor now asks for the head's number inside the check's own requests, and leaves a small check to two endpoints.

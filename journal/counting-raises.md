# Counting the raises of a tip

A call's tip may be doubled eight times, and the lane used to count rounds of waiting towards that, whether or not a bump came of them. In 1 of 100,000
seeds at 3ede62b, a wrong endpoint stopped every recheck for those rounds, after a node had dropped the call and taken to calling it "already known". The chain
had no empty blocks and no pending nonce, so no no-op came either. Now only a round that brings a new attempt counts (`internal/lab/dst/escalation_test.go`). Counting all
of that time towards a no-op would also have worked, but would fail orders whenever such a chain halts for 25 s. So a node that drops all eight bumps in this
way still holds the lane until the order expires or other blocks come.

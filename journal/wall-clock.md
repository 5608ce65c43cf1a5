# The 60 s in wall time

A line is counted in wall time, and its turns end at a deadline. [Mechanisms](../docs/mechanisms.md#the-clock) has the rule.

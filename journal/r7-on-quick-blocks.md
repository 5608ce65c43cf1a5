# R7 on quick blocks

On go-ethereum, `R7` with 250 ms blocks of 16M gas takes 12.8 s. On anvil it takes 17.5, and 64 s beside 8,000 resting loans, mostly for [bug 1060](bug-1060-a-dispute-blinds-the-sweep.md).

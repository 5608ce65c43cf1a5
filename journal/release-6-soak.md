# The soaks of version 6

Each [soak](soak.md) ran for 30 minutes, with a restore. The plain ones began on 36cc57e9 and were upgraded under load. A guarded one cannot, since version 5 has no guard.

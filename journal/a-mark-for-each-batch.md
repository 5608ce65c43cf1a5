# A mark for each batch

[The window on gas](pacing-carriers.md) took a batch's own size, and its lane's distance, for a queue. Lanes now say how long each check ran at its endpoint, beyond the round trip.

# Where the time goes

## The question for separate machines

On one machine, 33 processes share their cores, a disk and a loopback. Does a network, or a leader with a machine of its own, change where a cascade's time goes?
And which limit comes first at ten times the cascade, at ten times the gas, beside a million stops, with one hot tag or market, and on four shards? The machine at hand was too busy to time those.

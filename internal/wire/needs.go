package wire

// NoKnownPrice is a verdict's Needs if the order's own limits keep it out, and only another check can show when that ends.
const NoKnownPrice = ^uint64(0)

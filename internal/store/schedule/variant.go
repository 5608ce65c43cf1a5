package schedule

// Variant selects a rival design, for the comparisons in journal/. The empty one is the product's.
var Variant string

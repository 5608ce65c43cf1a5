package api

import "github.com/kestrel-perps/kestrel/internal/order"

// AppendOrder appends an order as a listing shows it, for the archive.
func AppendOrder(b []byte, saved *order.Order) []byte { return appendOrder(b, saved) }

// Package sim simulates the whole system from one seed.
package sim

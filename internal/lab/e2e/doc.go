// Package e2e tests the tappet binary from outside, as real processes on loopback.
// Its tests run one after another: each has the machine to itself.
package e2e

//go:build race

package node

// touch does nothing here, since the race detector would take it for a write.
func touch(_, _ uintptr) {}

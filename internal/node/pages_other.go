//go:build !linux

package node

func PreferHugePages(int64) {}

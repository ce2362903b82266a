//go:build !linux

package lab

import "syscall"

// Only Linux can tie a child to its parent. Elsewhere they share a process group, and so Ctrl-C.
func ChildAttributes() *syscall.SysProcAttr { return nil }

// hasYetToStop cannot tell here.
func hasYetToStop(int) bool { return false }

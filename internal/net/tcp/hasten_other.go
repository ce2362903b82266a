//go:build !linux

package tcp

import "syscall"

func hasten(string, string, syscall.RawConn) error { return nil }

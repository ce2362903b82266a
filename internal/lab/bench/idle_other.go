//go:build !linux

package bench

import "os/exec"

// startIdle can lower the process's priority only on Linux.
func startIdle(cmd *exec.Cmd) error { return cmd.Start() }

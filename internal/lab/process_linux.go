package lab

import (
	"bytes"
	"fmt"
	"os"
	"syscall"
)

// ChildAttributes gives a child a process group of its own, so that Ctrl-C reaches only its parent, which then
// stops it in good order. If the parent is killed instead, the kernel kills the child.
func ChildAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}

// hasYetToStop goes by the first thread, which takes the signal and then stops all the others.
func hasYetToStop(pid int) bool {
	stat, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
	return err == nil && !bytes.Contains(stat, []byte(") T "))
}

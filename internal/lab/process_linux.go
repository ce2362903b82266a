package lab

import "syscall"

// ChildAttributes gives a child a process group of its own, so that Ctrl-C reaches only its parent, which then
// stops it in good order. If the parent is killed instead, the kernel kills the child.
func ChildAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}

package tcp

import (
	"net"
	"sync"
	"syscall"
)

// An Outlet is an ordinary connection until Unblock. From then on Write never waits, and keeps for Drain what the kernel
// will not take at once. Its user bounds that, by writing no more while the outlet is clogged.
type Outlet struct {
	net.Conn
	writeAtOnce func([]byte) (sent int) // It is nil until Unblock.

	mu   sync.Mutex
	kept []byte
}

// Unblock reports false if that is not possible, as on a connection that is no socket. Nothing else may use the outlet during the call.
func (o *Outlet) Unblock() bool {
	if conn, ok := o.Conn.(syscall.Conn); ok {
		if raw, err := conn.SyscallConn(); err == nil {
			o.writeAtOnce = hastyWriter(raw)
		}
	}
	return o.writeAtOnce != nil
}

// Write leaves it to Drain to report a broken socket.
func (o *Outlet) Write(p []byte) (int, error) {
	if o.writeAtOnce == nil {
		return o.Conn.Write(p)
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	var sent int
	if len(o.kept) == 0 {
		sent = o.writeAtOnce(p)
	}
	o.kept = append(o.kept, p[sent:]...)
	return len(p), nil
}

// IsClogged reports whether there is something to drain.
func (o *Outlet) IsClogged() bool { return len(o.drop(0)) > 0 }

// Drain waits until the kernel has taken all that was written. Only one goroutine may call it.
func (o *Outlet) Drain() error {
	for rest := o.drop(0); len(rest) > 0; rest = o.drop(len(rest)) {
		if _, err := o.Conn.Write(rest); err != nil {
			return err
		}
	}
	return nil
}

// drop forgets so many of the kept bytes, and returns the rest.
func (o *Outlet) drop(sent int) []byte {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.kept = o.kept[sent:]; len(o.kept) == 0 {
		o.kept = nil
	}
	return o.kept
}

// CloseWrite closes both directions of a connection that cannot close just one.
func (o *Outlet) CloseWrite() error {
	if half, ok := o.Conn.(interface{ CloseWrite() error }); ok {
		return half.CloseWrite()
	}
	return o.Close()
}

package main

import (
	"bufio"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"strconv"
	"strings"
	"time"
)

// A wire is a bare RESP2 connection. Unlike a stock client it never resends, so each attempt can be accounted for.
type wire struct {
	net.Conn
	in *bufio.Reader
}

func newWire(conn net.Conn) *wire { return &wire{conn, bufio.NewReader(conn)} }

// A reply is nil, a string, an int64, a []any or a serverError.
type serverError string

func (c *cluster) dial(n *node, timeout time.Duration) (*wire, error) {
	conn, err := net.DialTimeout("tcp", n.addr, timeout)
	if err != nil {
		return nil, err
	}
	if c.tls != nil {
		conn = tls.Client(conn, c.tls)
	}
	return c.logIn(conn, timeout)
}

func (c *cluster) logIn(conn net.Conn, timeout time.Duration) (*wire, error) {
	w := newWire(conn)
	if password := c.naming(c.password); password != "" {
		_ = w.SetDeadline(time.Now().Add(timeout))
		if reply := w.do("AUTH", "app", password); reply != "OK" {
			w.Close()
			return nil, fmt.Errorf("logging in: %v", reply)
		}
		_ = w.SetDeadline(time.Time{})
	}
	return w, nil
}

func (w *wire) send(commands ...[]string) error {
	var out []byte
	for _, args := range commands {
		out = fmt.Appendf(out, "*%d\r\n", len(args))
		for _, arg := range args {
			out = fmt.Appendf(out, "$%d\r\n%s\r\n", len(arg), arg)
		}
	}
	_, err := w.Write(out)
	return err
}

func (w *wire) receive() (any, error) {
	line, err := w.in.ReadString('\n')
	if err != nil {
		return nil, err
	}
	text := strings.TrimSuffix(line[1:], "\r\n")
	switch line[0] {
	case '+':
		return text, nil
	case '-':
		return serverError(text), nil
	}
	n := must(strconv.ParseInt(text, 10, 64))
	switch {
	case line[0] == ':':
		return n, nil
	case n < 0:
		return nil, nil
	case line[0] == '$':
		value := make([]byte, n+2)
		_, err := io.ReadFull(w.in, value)
		return string(value[:n]), err
	}
	items := make([]any, n)
	for i := range items {
		if items[i], err = w.receive(); err != nil {
			return nil, err
		}
	}
	return items, nil
}

// do returns the reply to one command, or the connection's error.
func (w *wire) do(args ...string) any {
	if err := w.send(args); err != nil {
		return err
	}
	reply, err := w.receive()
	if err != nil {
		return err
	}
	return reply
}

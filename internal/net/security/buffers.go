package security

import (
	"bytes"
	"crypto/tls"
	"reflect"
	"unsafe"
)

// crypto/tls keeps a connection's input in buffers that only grow: to 40 KiB with ordinary use, and to over 256 KiB at the sender's
// wish. It has no way to measure or free them, so we reach for its fields. Should a new release of Go change those, Shed does nothing and a test fails.
var (
	recordsField   = fieldOf[bytes.Buffer]("rawInput")
	plainField     = fieldOf[bytes.Reader]("input") // points into the records
	handshakeField = fieldOf[bytes.Buffer]("hand")
)

// idleBytesMax is how large a buffer may stay, uncounted, so that small commands allocate nothing.
const idleBytesMax = 1536

const usualHelloBytesMax = 2 << 10

// fieldOf returns nil if there is no such field.
func fieldOf[T any](name string) func(*tls.Conn) *T {
	field, found := reflect.TypeFor[tls.Conn]().FieldByName(name)
	if !found || field.Type != reflect.TypeFor[T]() {
		return nil
	}
	return func(c *tls.Conn) *T { return (*T)(unsafe.Add(unsafe.Pointer(c), field.Offset)) }
}

// endHandshake frees the handshake's buffer, and says by how much the caller's hello was longer than is usual.
// crypto/tls keeps the name in it for good, and before version 1.3 all of it.
func endHandshake(c *tls.Conn) (helloBytes int) {
	if handshakeField == nil {
		return 0
	}
	buffer := handshakeField(c)
	if helloBytes = max(0, buffer.Cap()-usualHelloBytesMax); buffer.Len() == 0 {
		*buffer = bytes.Buffer{}
	}
	return helloBytes
}

// Shed lets go of the buffers of input that are empty, and returns the size of what is left. No Read may be under way.
func (c Conn) Shed() (heldBytes int) {
	if recordsField == nil || plainField == nil || handshakeField == nil {
		return 0
	}
	plain := plainField(c.Conn)
	if plain.Len() == 0 {
		plain.Reset(nil)
	}
	for _, buffer := range []*bytes.Buffer{recordsField(c.Conn), handshakeField(c.Conn)} {
		switch {
		case buffer.Cap() <= idleBytesMax:
		case buffer.Len()+plain.Len() == 0:
			*buffer = bytes.Buffer{}
		default:
			heldBytes += buffer.Cap()
		}
	}
	return heldBytes + c.helloBytes
}

// MidRecord reports whether part of a record has arrived that Read has yet to yield.
func (c Conn) MidRecord() bool { return recordsField != nil && recordsField(c.Conn).Len() > 0 }

// IsEmpty reports whether it is sure that Read has yielded all that it has taken from the network.
func (c Conn) IsEmpty() bool {
	return recordsField != nil && plainField != nil && recordsField(c.Conn).Len()+plainField(c.Conn).Len() == 0
}

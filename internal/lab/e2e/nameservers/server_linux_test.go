package nameservers

import (
	"bytes"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/harrowgate/tappet/internal/lab/e2e"
)

// A nameServer says that every name is 127.0.0.1.
type nameServer struct {
	silent, denies atomic.Bool
}

// startNameServers makes two of them the system's, with the usual wait of 5 s for each.
func startNameServers(t *testing.T) (first, second *nameServer) {
	config := filepath.Join(t.TempDir(), "resolv.conf")
	e2e.NoError(t, os.WriteFile(config, []byte("nameserver 127.0.0.53\nnameserver 127.0.0.54\nsearch .\n"), 0o644))
	e2e.NoError(t, unix.Mount(config, "/etc/resolv.conf", "", unix.MS_BIND, ""))
	return startNameServer(t, "127.0.0.53:53"), startNameServer(t, "127.0.0.54:53")
}

func startNameServer(t *testing.T, addr string) *nameServer {
	socket, err := net.ListenPacket("udp", addr)
	e2e.NoError(t, err)
	t.Cleanup(func() { socket.Close() })
	s := new(nameServer)
	go func() {
		for query := make([]byte, 1500); ; {
			n, from, err := socket.ReadFrom(query)
			if err != nil {
				return
			}
			if !s.silent.Load() {
				_, _ = socket.WriteTo(s.answer(query[:n]), from)
			}
		}
	}()
	return s
}

// answer follows RFC 1035, section 4.1.
func (s *nameServer) answer(query []byte) []byte {
	const headerBytes, typeA, noSuchName = 12, 1, 3
	nameEnd := headerBytes + bytes.IndexByte(query[headerBytes:], 0)
	header, question := []byte{query[0], query[1], 0x85, 0x80, 0, 1, 0, 0, 0, 0, 0, 0}, query[headerBytes:nameEnd+5]
	var record []byte
	if s.denies.Load() {
		header[3] |= noSuchName
	} else if query[nameEnd+2] == typeA {
		header[7], record = 1, []byte{0xc0, headerBytes, 0, typeA, 0, 1, 0, 0, 0, 30, 0, 4, 127, 0, 0, 1}
	}
	return slices.Concat(header, question, record)
}

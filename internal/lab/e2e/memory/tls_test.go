package memory

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"crypto/tls"
	endian "encoding/binary"
	"encoding/hex"
	"net"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/e2e"
	"github.com/harrowgate/tappet/internal/resp"
)

// TLS by itself never gives back what it keeps for a connection. These clients do nothing wrong.
func TestIdleTLSConnectionsKeepToTheMemoryBound(t *testing.T) {
	const connections = 13_000
	var files syscall.Rlimit
	if syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files); files.Max < 20_000 {
		t.Skip("it needs a limit of 20,000 open files")
	}
	c, withinBound := e2e.StartLimited(t, smallLimitBytes, lab.Config{Nodes: 1, Groups: 2, Secure: true})
	n, app := c.Nodes[0], e2e.LoginOf(t, c.Credentials, "app")
	app.TLS = app.TLS.Clone()
	app.TLS.DynamicRecordSizingDisabled, app.TLS.CurvePreferences = true, []tls.CurveID{tls.X25519}
	value := strings.Repeat("v", 50_000)
	var all errgroup.Group
	all.SetLimit(8)
	for range connections {
		all.Go(func() error {
			conn, err := app.Dial(t.Context(), n.Addr)
			if err == nil {
				t.Cleanup(func() { conn.Close() })
				_, _ = conn.Do(t.Context(), "SET", "k", value, "NX")
			}
			return nil // a node may refuse what it has no room for
		})
	}
	all.Wait()
	withinBound("one write of 50 KB on each of 13,000 connections")
}

// A rawTLS is a connection that has logged in, and goes on with TLS 1.3 records of its own making.
type rawTLS struct {
	net.Conn
	secret, iv []byte
	aead       cipher.AEAD
	sequence   uint64
}

func dialTLS(t *testing.T, as resp.Dialer, addr string) (*rawTLS, error) {
	var keys bytes.Buffer
	as.TLS = as.TLS.Clone()
	as.TLS.KeyLogWriter = &keys
	conn, err := as.Dial(t.Context(), addr)
	if err != nil {
		return nil, err
	}
	secure := conn.Conn.(*tls.Conn)
	t.Cleanup(func() { secure.NetConn().Close() })
	if secure.ConnectionState().CipherSuite != tls.TLS_AES_128_GCM_SHA256 {
		t.Error("this test knows only AES-128")
	}
	c := &rawTLS{Conn: secure.NetConn()}
	secret, err := hex.DecodeString(regexp.MustCompile(`CLIENT_TRAFFIC_SECRET_0 \w+ (\w+)`).FindStringSubmatch(keys.String())[1])
	c.use(secret)
	c.sequence = 1 // after AUTH
	return c, err
}

func (c *rawTLS) expand(label string, length int) []byte {
	key, _ := hkdf.Expand(sha256.New, c.secret, string([]byte{0, byte(length), byte(6 + len(label))})+"tls13 "+label+"\x00", length)
	return key
}

func (c *rawTLS) use(secret []byte) {
	c.secret, c.sequence = secret, 0
	block, _ := aes.NewCipher(c.expand("key", 16))
	c.aead, _ = cipher.NewGCM(block)
	c.iv = c.expand("iv", 12)
}

// appendHandshake appends one record of handshake data.
func (c *rawTLS) appendHandshake(b, data []byte) []byte {
	nonce := slices.Clone(c.iv)
	endian.BigEndian.PutUint64(nonce[4:], endian.BigEndian.Uint64(nonce[4:])^c.sequence)
	c.sequence++
	header := endian.BigEndian.AppendUint16([]byte{23, 3, 3}, uint16(len(data)+1+c.aead.Overhead()))
	return c.aead.Seal(append(b, header...), nonce, append(slices.Clip(data), 22), header)
}

// TLS gathers a handshake message of up to 256 KiB, even after the handshake, and no timeout ends that.
func TestHalfHandshakeMessagesKeepToTheMemoryBound(t *testing.T) {
	c, withinBound := e2e.StartLimited(t, 8<<20, lab.Config{Nodes: 1, Groups: 2, Secure: true})
	n, reader := c.Nodes[0], e2e.LoginOf(t, c.Credentials, "reader")
	message := append([]byte{11, 4, 0, 0}, make([]byte, 256<<10-1)...) // a Certificate, but for its last byte
	var all errgroup.Group
	all.SetLimit(4)
	for range 3000 {
		all.Go(func() error {
			conn, err := dialTLS(t, reader, n.Addr)
			if err == nil { // a node may refuse what it has no room for
				var records []byte
				for part := range slices.Chunk(message, 16<<10) {
					records = conn.appendHandshake(records, part)
				}
				conn.Write(records)
			}
			return nil
		})
	}
	all.Wait()
	time.Sleep(time.Second)
	withinBound("half a message on each of 3,000 connections of a user who may only read")
}

package strangers

import (
	"bytes"
	"crypto/rand"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/harrowgate/tappet/client"
	"github.com/harrowgate/tappet/internal/cluster/gossip"
	"github.com/harrowgate/tappet/internal/format"
	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/e2e"
	"github.com/harrowgate/tappet/internal/net/security"
	"github.com/harrowgate/tappet/internal/ops/admin"
	"github.com/harrowgate/tappet/internal/resp"
)

// A fortress is a cluster with credentials, and a user whom no attack may harm.
type fortress struct {
	*lab.Cluster
	app     *client.Client
	foreign security.Set // the attacker's own, good for another cluster
}

const fewFiles = 1024

func withFewFiles(n *lab.Node) {
	n.Argv = append([]string{"sh", "-c", fmt.Sprintf(`ulimit -n %d && exec "$@"`, fewFiles), "sh"}, n.Argv...)
}

func TestAttackers(t *testing.T) {
	f := fortress{
		Cluster: e2e.StartCluster(t, lab.Config{Nodes: 3, Groups: 6, Secure: true, Flags: []string{"--log-level", "debug"}, Prepare: withFewFiles}),
		foreign: security.Set(filepath.Join(t.TempDir(), "foreign")),
	}
	e2e.NoError(t, f.foreign.Create())
	options := client.Options{Addrs: f.Addrs()}
	e2e.NoError(t, options.Login(f.Credentials.LoginDir("app")))
	var err error
	f.app, err = client.Dial(t.Context(), options)
	e2e.NoError(t, err)
	defer f.app.Close()

	for _, attack := range []struct {
		name string
		run  func(*testing.T)
	}{
		{"on the client port", f.attackClientPort},
		{"on the peer port", f.attackPeerPort},
		{"with a node of their own", f.joinWithForeignCertificate},
		{"with floods from the same address as honest callers", func(t *testing.T) { f.flood(t, net.IPv4(127, 0, 0, 1)) }},
		{"with floods from afar", func(t *testing.T) { f.flood(t, net.IPv4(127, 0, 0, 66)) }},
		{"after a leak", f.replaceSecrets},
		{"looking for secrets", f.lookForSecrets},
	} {
		t.Run(attack.name, func(t *testing.T) {
			attack.run(t)
			f.stillServes(t)
		})
	}
}

func (f fortress) stillServes(t *testing.T) {
	t.Helper()
	for i := range 30 {
		if r := f.app.Do(t.Context(), client.Command{Kind: client.Incr, Keys: []string{fmt.Sprint("sold:", i)}, By: 1}); r.Outcome != client.Done {
			t.Fatal(r.Err)
		}
	}
	o, err := admin.Admin{Dialer: resp.Dialer(f.Login)}.Overview(t.Context(), f.Nodes[0].Addr)
	if e2e.NoError(t, err); len(o.Nodes) != len(f.Nodes) {
		t.Fatalf("the cluster has %d nodes", len(o.Nodes))
	}
}

func (f fortress) attackClientPort(t *testing.T) {
	addr, trusting := f.Nodes[0].Addr, f.Login.TLS
	reader, app := e2e.LoginOf(t, f.Credentials, "reader"), e2e.LoginOf(t, f.Credentials, "app")
	for _, c := range []struct {
		as            resp.Dialer
		command, want string
	}{
		{resp.Dialer{}, "GET seat", "requires TLS"},
		{resp.Dialer{TLS: trusting}, "GET seat", "NOAUTH"},
		{resp.Dialer{TLS: trusting}, "CLUSTER SLOTS", "NOAUTH"},
		{resp.Dialer{TLS: trusting}, "TAPPET overview", "NOAUTH"},
		{resp.Dialer{TLS: trusting, Username: "admin", Password: "hunter2"}, "PING", "WRONGPASS"},
		{resp.Dialer{TLS: trusting, Username: "admin", Password: app.Password}, "PING", "WRONGPASS"},
		{e2e.LoginOf(t, f.foreign, "admin"), "PING", "unknown authority"},
		{reader, "DEL seat", "NOPERM"},
		{app, `TAPPET remove "n2"`, "NOPERM"},
		{app, "TAPPET vouch", "NOPERM"},
	} {
		e2e.FailWith(t, e2e.Attempt(t.Context(), c.as, addr, strings.Fields(c.command)...), c.want)
	}
	e2e.RunRefused(t, "requires TLS", "status", addr)
	e2e.RunRefused(t, "NOPERM", "node", "remove", addr, "n2", "--login", f.Credentials.LoginDir("app"))
}

// sayHello asks for a stream as node 2 would, knowing all but its key.
func (f fortress) sayHello(t *testing.T, wrap func(net.Conn) net.Conn) (net.Conn, error) {
	o, err := admin.Admin{Dialer: resp.Dialer(f.Login)}.Overview(t.Context(), f.Nodes[0].Addr)
	e2e.NoError(t, err)
	conn := wrap(e2e.Connect(t, f.Nodes[0].Peer))
	from := o.Nodes[0]
	for _, n := range o.Nodes {
		if n.Name == f.Nodes[1].Name {
			from = n
		}
	}
	var answer struct{ Error string }
	err = errors.Join(gossip.WriteFrame(conn, map[string]any{"levels": format.Spoken, "purpose": "raft", "cluster": o.Cluster, "from": from.ID, "from_addr": from.Peer}),
		gossip.ReadFrame(conn, &answer, 1<<10))
	if answer.Error != "" {
		t.Fatalf("the hello was read, and answered: %s", answer.Error)
	}
	return conn, err
}

func (f fortress) attackPeerPort(t *testing.T) {
	pem := filepath.Join(f.foreign.NodeDir(), "node.pem")
	foreign, err := tls.LoadX509KeyPair(pem, pem)
	e2e.NoError(t, err)
	presenting := func(c *tls.Certificate) func(net.Conn) net.Conn {
		config := &tls.Config{InsecureSkipVerify: true, GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return c, nil }}
		return func(conn net.Conn) net.Conn { return tls.Client(conn, config) }
	}
	for name, wrap := range map[string]func(net.Conn) net.Conn{
		"no TLS":                func(conn net.Conn) net.Conn { return conn },
		"no certificate":        presenting(new(tls.Certificate)),
		"a foreign certificate": presenting(&foreign),
	} {
		if _, err := f.sayHello(t, wrap); err == nil {
			t.Errorf("with %s, a forged hello was accepted", name)
		}
	}

	// The same hello works with the key, so those failed for want of it.
	key, err := security.OpenNode(f.Credentials.NodeDir())
	e2e.NoError(t, err)
	noise := make([]byte, 1<<16)
	for range 20 {
		inside, err := f.sayHello(t, key.ToPeer)
		e2e.NoError(t, err)
		var wire net.Conn
		_, err = f.sayHello(t, func(conn net.Conn) net.Conn { wire = conn; return key.ToPeer(conn) })
		e2e.NoError(t, err)
		// Noise from a key's holder, from someone on the wire, and from a passer-by.
		for _, conn := range []net.Conn{inside, wire, e2e.Connect(t, f.Nodes[0].Peer)} {
			rand.Read(noise)
			conn.Write(noise)
			if _, err := io.Copy(io.Discard, conn); errors.Is(err, os.ErrDeadlineExceeded) {
				t.Fatal("the node went on listening to noise")
			}
		}
	}
}

func (f fortress) joinWithForeignCertificate(t *testing.T) {
	for _, flags := range [][]string{{"--credentials", f.foreign.NodeDir()}, nil} {
		intruder := e2e.StartLoneNode(t, nil, append(flags, "--join", f.Nodes[0].Peer)...)
		e2e.AwaitLog(t, intruder, "cannot join yet")
		intruder.Kill()
	}
}

// flood opens more connections than the node has files, some silent and some stuck mid-handshake.
func (f fortress) flood(t *testing.T, from net.IP) {
	n, dialer := f.Nodes[0], net.Dialer{LocalAddr: &net.TCPAddr{IP: from}}
	for addr, count := range map[string]int{n.Addr: 500, n.Peer: 1500, n.HTTP: 500} {
		for i := range count {
			conn, err := dialer.Dial("tcp", addr)
			e2e.NoError(t, err)
			defer conn.Close()
			conn.Write([]byte{22, 3, 1, 1, 0}[:i%2*5])
		}
	}
	e2e.NoError(t, e2e.Attempt(t.Context(), resp.Dialer(f.Login), n.Addr, "PING"))
	_, err := n.Fetch(t.Context(), "/healthz")
	e2e.NoError(t, err)
	files, _ := os.ReadDir(fmt.Sprintf("/proc/%d/fd", n.PID()))
	if log, _ := os.ReadFile(n.Log); len(files) > fewFiles/4+100 || bytes.Contains(log, []byte("too many open files")) {
		t.Fatalf("the node has run short of files, and has %d open", len(files))
	}
	e2e.AwaitLog(t, &n.Process, "have yet to log in")
	f.Nodes[1].Kill() // so that a peer has to get through the flood
	e2e.NoError(t, f.Nodes[1].Start())
	e2e.NoError(t, f.WaitServing(t.Context()))
}

// replaceSecrets moves the running cluster to a new password and a new certificate.
func (f fortress) replaceSecrets(t *testing.T) {
	leaked := e2e.LoginOf(t, f.Credentials, "reader")
	open, err := leaked.Dial(t.Context(), f.Nodes[0].Addr)
	e2e.NoError(t, err)
	defer open.Close()
	e2e.NoError(t, exec.Command(e2e.Binary, "credentials", "user", string(f.Credentials), "reader", "read-only").Run())
	e2e.Eventually(t, func() error {
		if _, err := open.Do(t.Context(), "PING"); err == nil {
			return errors.New("a connection outlives its password")
		}
		return nil
	})
	e2e.FailWith(t, e2e.Attempt(t.Context(), leaked, f.Nodes[0].Addr, "PING"), "WRONGPASS")

	e2e.NoError(t, exec.Command(e2e.Binary, "credentials", "renew", string(f.Credentials), "new.example.com").Run())
	renewed := e2e.LoginOf(t, f.Credentials, "reader")
	renewed.TLS.ServerName = "new.example.com"
	for _, n := range f.Nodes {
		e2e.Eventually(t, func() error { return e2e.Attempt(t.Context(), renewed, n.Addr, "PING") })
	}
	f.Nodes[2].Stop() // so that peers shake hands with the new certificate
	e2e.NoError(t, f.Nodes[2].Start())
	e2e.NoError(t, f.WaitServing(t.Context()))
}

func (f fortress) lookForSecrets(t *testing.T) {
	app := e2e.LoginOf(t, f.Credentials, "app")
	e2e.FailWith(t, e2e.Attempt(t.Context(), resp.Dialer{TLS: app.TLS}, f.Nodes[0].Addr, "AUTH", app.Password, "app"), "WRONGPASS")
	seen, err := f.Tappet(t.Context(), "status", "--json", f.Nodes[0].Addr)
	e2e.NoError(t, err)
	for _, n := range f.Nodes {
		log, err := os.ReadFile(n.Log)
		e2e.NoError(t, err)
		metrics, _ := n.Fetch(t.Context(), "/metrics")
		argv, _ := json.Marshal(n.Argv)
		seen = bytes.Join([][]byte{seen, log, metrics, argv}, nil)
	}
	for _, secret := range []string{f.Login.Password, app.Password, "hunter2", "PRIVATE KEY", "sha256:"} {
		if bytes.Contains(seen, []byte(secret)) {
			t.Errorf("%q is there to be seen", secret)
		}
	}
}

func TestListeningBeyondLoopback(t *testing.T) {
	for _, flag := range []string{"--listen", "--peer", "--http"} {
		e2e.RunRefused(t, "--insecure", e2e.LoneArgs(t, flag, ":0")...)
	}
	e2e.AwaitLog(t, e2e.StartLoneNode(t, nil, "--http", ":0", "--insecure"), "listening")

	set := security.Set(filepath.Join(t.TempDir(), "credentials"))
	e2e.NoError(t, exec.Command(e2e.Binary, "credentials", "new", string(set), "db.example.com").Run())
	addr, err := lab.FreeAddr(0)
	e2e.NoError(t, err)
	n := e2e.StartLoneNode(t, []string{"TAPPET_CREDENTIALS=" + set.NodeDir()}, "--http", strings.TrimPrefix(addr, "127.0.0.1"))
	e2e.AwaitLog(t, n, "listening")
	reader := e2e.LoginOf(t, set, "reader")
	browser := http.Client{Transport: &http.Transport{TLSClientConfig: reader.TLS, DisableKeepAlives: true}}
	for url, want := range map[string]int{
		"http://" + addr + "/healthz":                                 http.StatusBadRequest,
		"https://" + addr + "/healthz":                                http.StatusOK,
		"https://" + addr + "/metrics":                                http.StatusUnauthorized,
		"https://reader:hunter2@" + addr + "/":                        http.StatusUnauthorized,
		"https://reader:" + reader.Password + "@" + addr + "/metrics": 0,
	} {
		response, err := browser.Get(url)
		e2e.NoError(t, err)
		response.Body.Close()
		if got := response.StatusCode; got != want && (want != 0 || got == http.StatusUnauthorized) {
			t.Errorf("%s: %s", url, response.Status)
		}
	}
}

package main

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"
)

const smallLimitBytes = 8 << 20

// hostileCases come from users and strangers who mean harm.
func hostileCases() []trial {
	limited := func(groups int, story func(*attack, *node)) func() {
		return quiet("case", 1, groups, func(a *attack, n []*node) {
			story(a, n[0])
			bounded.faults.Add(1)
			time.Sleep(3 * time.Second)
			got := a.ask("SET", "{e}seat", "sold")
			bounded.expect(got == "OK", "%s: the load has gone, and a write gets %s", a.doing, got)
			n[0].expectWithin(smallLimitBytes)
		}, "--memory-bytes", fmt.Sprint(smallLimitBytes))
	}
	return []trial{
		{"B24 commands have ever fewer arguments", limited(2, (*attack).everFewer)},
		{"B24 each group gets one large write", limited(60, (*attack).largeWrites)},
		{"B25 scans are abandoned", limited(2, (*attack).abandonScans)},
		{"B26 replies are read nearly to their ends", limited(2, (*attack).nearlyRead)},
		{"P60 one large group is rewritten", quiet("case", 1, 60, (*attack).rewriteOneGroup, "--memory-bytes", "320MiB")},
		{"B55 a client reads slowly", quiet("case", 1, 2, (*attack).readSlowly)},
		{"P63 strangers flood every port", quiet("tls", 3, 12, (*attack).strangers, "--memory-bytes", fmt.Sprint(smallLimitBytes))},
		{"P64 every port is guarded", quiet("tls", 1, 2, (*attack).doors)},
		{"P65 users and the authority change", quiet("tls", 3, 6, (*attack).changeLocks)},
	}
}

// expectWithin holds the most memory that a process has ever had to the bound for its limit.
func (n *node) expectWithin(limitBytes int) {
	bounded.expect(n.peakBytes() <= 3*limitBytes+512<<20, "%s held %d MiB", n.dir, n.peakBytes()>>20)
}

func (n *node) peakBytes() int {
	_, peak, _ := strings.Cut(string(must(os.ReadFile(fmt.Sprintf("/proc/%d/status", n.pid.Load())))), "VmHWM:")
	var kib int
	must(fmt.Sscan(peak, &kib))
	return kib << 10
}

func (a *attack) everFewer(*node) {
	for _, name := range []string{"EXISTS", "NOSUCHCOMMAND"} {
		w := a.leader("k")
		for count := 2000; count > 1900; count-- {
			w.do(append([]string{name}, slices.Repeat([]string{strings.Repeat("k", 4000)}, count)...)...)
			bounded.ops.Add(1)
		}
		w.Close()
	}
}

// largeWrites leave nothing but empty values.
func (a *attack) largeWrites(*node) {
	w := a.leader("k")
	defer w.Close()
	for tag := range tags {
		key := fmt.Sprint(tag)
		w.do(slices.Concat([]string{"MSET"}, slices.Repeat([]string{key, strings.Repeat("v", 1<<20)}, 7), []string{key, ""})...)
		bounded.ops.Add(1)
	}
}

func (a *attack) abandonScans(n *node) {
	w := a.leader("k")
	defer w.Close()
	for i := range 4000 {
		w.do("SET", fmt.Sprintf("{train:2027-01-05:london-edinburgh:%04d}:coach:12:seat:%04d", i/100, i), "sold")
	}
	crowd(8, 10*time.Second, func() {
		if gone, err := a.dial(n, time.Second); err == nil {
			_ = gone.send([]string{"SCAN", "0", "COUNT", "1000", "MATCH", "*[" + strings.Repeat("#", 250) + "]"})
			time.Sleep(time.Millisecond) // for the node to take it
			_ = gone.Conn.(*net.TCPConn).SetLinger(0)
			gone.Close()
			bounded.ops.Add(1)
		}
	})
	_ = w.SetDeadline(time.Now().Add(10 * time.Second))
	reply := w.do("SCAN", "0")
	_, answered := reply.([]any)
	bounded.expect(answered, "%s: another connection's SCAN got %v", a.doing, reply)
}

// crowd has so many callers do something again and again, for a time.
func crowd(callers int, length time.Duration, do func()) {
	var all sync.WaitGroup
	from := time.Now()
	for range callers {
		all.Go(func() {
			for time.Since(from) < length {
				do()
			}
		})
	}
	all.Wait()
}

func (a *attack) nearlyRead(n *node) {
	const replyBytes, leftBytes = 8<<20 - 100, 1500 << 10
	dialer := net.Dialer{Control: func(_, _ string, raw syscall.RawConn) error {
		return raw.Control(func(fd uintptr) { // so that the kernel takes little of what is left
			check(syscall.SetsockoptInt(int(fd), syscall.IPPROTO_TCP, syscall.TCP_MAXSEG, 1400))
			check(syscall.SetsockoptInt(int(fd), syscall.SOL_SOCKET, syscall.SO_RCVBUF, 16<<10))
		})
	}}
	conns := make([]net.Conn, 120)
	each(len(conns), func(i int) {
		conns[i] = must(dialer.Dial("tcp", n.addr))
		_ = conns[i].SetDeadline(time.Now().Add(10 * time.Second))
		_ = newWire(conns[i]).send([]string{"AUTH", a.id}, []string{"ECHO", strings.Repeat("x", replyBytes)})
		_, _ = io.CopyN(io.Discard, conns[i], replyBytes-leftBytes) // the node may close it
		bounded.ops.Add(1)
	})
	for _, conn := range conns {
		conn.Close()
	}
}

// rewriteOneGroup overwrites the values of one slot, which take 80% of the limit, while its snapshots are saved.
func (a *attack) rewriteOneGroup(n []*node) {
	const limitBytes, valueBytes = 320 << 20, 64 << 10
	value := strings.Repeat("v", valueBytes)
	crowd(32, 15*time.Second, func() {
		w := a.leader("{e}")
		defer w.Close()
		for range 20 {
			if w.do("SET", fmt.Sprint("{e}", bounded.ops.Add(1)%(limitBytes/10*8/valueBytes)), value) != "OK" {
				time.Sleep(10 * time.Millisecond)
			}
		}
	})
	time.Sleep(10 * time.Second)
	got := a.ask("SET", "{e}seat", "sold")
	bounded.expect(got == "OK", "%s: the load has gone, and a write gets %s", a.doing, got)
	n[0].expectWithin(limitBytes)
}

// readSlowly reads a hundred replies a second for 25 s. Only one that reads none for 10 s may be closed.
func (a *attack) readSlowly([]*node) {
	const count = 20_000
	w, value := a.leader("k"), strings.Repeat("v", 500)
	defer w.Close()
	w.do("SET", "k", value)
	go w.send(slices.Repeat([][]string{{"GET", "k"}}, count)...)
	for i, from := 0, time.Now(); i < count; i++ {
		reply, err := w.receive()
		if bounded.expect(reply == value, "%s: reply %d is %.80v (%v)", a.doing, i, reply, err); reply != value {
			return
		}
		if time.Since(from) < 25*time.Second {
			time.Sleep(10 * time.Millisecond)
		}
	}
}

// strangers begin handshakes on all three ports, and never end them. A connection that was open must not notice.
func (a *attack) strangers(n []*node) {
	a.undisturbed(func() {
		w := a.leader("k")
		defer w.Close()
		var flood sync.WaitGroup
		for i, target := range []string{n[0].addr, n[0].http, n[0].flag("--peer")} {
			dialer := net.Dialer{Timeout: time.Second, LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, byte(2+i))}}
			flood.Go(func() {
				crowd(500, 8*time.Second, func() {
					conn, err := dialer.Dial("tcp", target)
					if err == nil {
						defer conn.Close()
						_, _ = io.WriteString(conn, "\x16\x03\x01\x40\x00"+strings.Repeat("\x01", 16000))
						bounded.faults.Add(1)
					}
					time.Sleep(500 * time.Millisecond)
				})
			})
		}
		crowd(1, 8*time.Second, func() {
			from, got := time.Now(), w.do("SET", "k", "v")
			bounded.expect(got == "OK" && time.Since(from) < leadersWord, "%s: a write got %v after %v", a.doing, got, time.Since(from))
			time.Sleep(10 * time.Millisecond)
		})
		flood.Wait()
	})
	n[0].expectWithin(smallLimitBytes)
}

// answers returns the first word of the reply to the last of these commands, on a new connection with TLS and no login.
func (c *cluster) answers(n *node, commands ...string) (word string) {
	conn := must(tls.Dial("tcp", n.addr, c.tls))
	defer conn.Close()
	w := newWire(conn)
	for _, command := range commands {
		word, _, _ = strings.Cut(fmt.Sprint(w.do(strings.Fields(command)...)), " ")
	}
	return word
}

func (a *attack) doors(n []*node) {
	out, status := outcome(exec.Command("timeout", "3", *program, "serve", "--dir", a.dir+"/open", "--listen", ":21600"))
	guarded.expect(status != 0 && strings.Contains(out, "--insecure"), "a node without credentials listens everywhere: %s", out)

	const secret = "annsSecret"
	a.ask("SET", "{e}"+secret, secret)
	login := func(user string) string { return "AUTH " + user + " " + a.naming(a.secret(user, "password")) }
	for _, try := range [][]string{
		{"GET k", "NOAUTH"}, {"SET k v", "NOAUTH"}, {"CLUSTER SLOTS", "NOAUTH"}, {"TAPPET status", "NOAUTH"}, {"AUTH app wrong", "WRONGPASS"},
		{login("reader"), "SET k v", "NOPERM"}, {login("app"), "TAPPET status", "NOPERM"}, {login("reader"), "GET {e}" + secret, secret},
	} {
		commands, want := try[:len(try)-1], try[len(try)-1]
		got := a.answers(n[0], commands...)
		guarded.expect(got == want, "%s got %s, not %s", commands[len(commands)-1], got, want)
	}

	plain := newWire(must(net.Dial("tcp", n[0].addr)))
	defer plain.Close()
	_ = plain.SetDeadline(time.Now().Add(3 * time.Second))
	_ = plain.send(strings.Fields(login("app")), []string{"GET", "{e}" + secret})
	heard, _ := io.ReadAll(plain)
	guarded.expect(!strings.Contains(string(heard), secret), "a client was served without TLS")

	peer, err := tls.Dial("tcp", n[0].flag("--peer"), a.tls)
	if err == nil {
		defer peer.Close()
		_ = peer.SetDeadline(time.Now().Add(3 * time.Second))
		_, err = peer.Read(make([]byte, 1))
	}
	guarded.expect(err != nil && !os.IsTimeout(err), "the peer port kept a caller with no certificate: %v", err)

	for _, path := range []string{"/", "/metrics", "/readyz", "/ok-to-stop"} {
		reply := must(http.Get("http://" + n[0].http + path))
		guarded.expect(!strings.Contains(string(must(io.ReadAll(reply.Body))), secret), "%s shows a key or a value", path)
		reply.Body.Close()
	}
}

// changeLocks adds and removes a user, and then moves to a new authority by the manual's steps.
func (a *attack) changeLocks(n []*node) {
	const reread = 2500 * time.Millisecond
	secrets, fresh := a.dir+"/secrets", a.dir+"/fresh"
	a.admin("credentials", "user", secrets, "guest", "read-write")
	time.Sleep(reread)
	other := a.leader("k")
	defer other.Close()
	w := newWire(must(tls.Dial("tcp", other.RemoteAddr().String(), a.tls)))
	defer w.Close()
	login := "AUTH guest " + a.secret("guest", "password")
	guarded.expect(w.do(strings.Fields(login)...) == "OK", "a new user cannot log in")
	users := must(os.ReadFile(secrets + "/node/users"))
	check(os.WriteFile(secrets+"/node/users", regexp.MustCompile(`(?m)^guest\b.*\n`).ReplaceAll(users, nil), 0o600))
	time.Sleep(reread)
	guarded.expect(w.do("PING") != "PONG" && a.answers(n[0], login) == "WRONGPASS", "a user that was removed is served")
	guarded.expect(other.do("PING") == "PONG", "another user's connection was ended")

	a.admin("credentials", "new", fresh, a.host)
	oldCA, newCA := must(os.ReadFile(secrets+"/ca.crt")), must(os.ReadFile(fresh+"/ca.crt"))
	put := func(text []byte, paths ...string) {
		for _, path := range paths {
			check(os.WriteFile(path, text, 0o600))
		}
		guarded.faults.Add(1)
		time.Sleep(reread)
	}
	authorities := append(must(filepath.Glob(secrets+"/logins/*/ca.crt")), secrets+"/node/ca.crt")
	a.tls.RootCAs.AppendCertsFromPEM(newCA)
	a.unbroken(n, func() {
		put(slices.Concat(oldCA, newCA), authorities...)
		put(must(os.ReadFile(fresh+"/node/node.pem")), secrets+"/node/node.pem")
		put(newCA, authorities...)
		a.rollingRestart(n)
	})
	a.tls.RootCAs = x509.NewCertPool()
	a.tls.RootCAs.AppendCertsFromPEM(newCA)
	guarded.expect(a.ask("SET", "{e}seat", "sold") == "OK", "the new authority is not served")
}

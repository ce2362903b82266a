package main

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// A cluster is real processes on a loopback address of their own, whose peer traffic passes through proxies.
// One whose name ends in "leases" runs with --leases, "tls" with credentials, and "memory" with --memory-bytes.
type cluster struct {
	name, host, dir, witnesses string
	flags, login, wrapper      []string
	tls                        *tls.Config
	leases                     bool
	password                   string // the secret of the user app
	id                         string // as a password names it; an older build has none
	net                        network
	forwarders                 []*node // the proxy and then the plain addresses, if it has them; they get half of the load

	mu      sync.Mutex
	members []*node
	made    int
}

type node struct {
	name, addr, peer, http string
	dir, witness           string
	args                   []string
	wrapper                []string // a command that runs it, and leaves it its process id
	pid                    atomic.Int64
	exited                 chan struct{}
	cutAt                  atomic.Int64 // since when it has been on a minority side, or 0
}

var hosts atomic.Int32

// newCluster founds a cluster, whose nodes all get these flags.
func newCluster(name string, size, groups int, flags ...string) *cluster {
	c := emptyCluster(name)
	c.flags = append(c.flags, flags...)
	for range size {
		c.add()
	}
	c.found(groups)
	return c
}

func emptyCluster(name string) *cluster {
	c := &cluster{
		name:      name,
		host:      fmt.Sprintf("127.%d.%d.%d", 1+os.Getpid()>>8%250, os.Getpid()%256, hosts.Add(1)),
		dir:       must(os.MkdirTemp(scratch, name+"-")),
		witnesses: must(os.MkdirTemp("/dev/shm", "tappet-audit-")),
	}
	c.net.nodes = c.nodes
	switch name {
	case "leases", "recovery-leases":
		c.flags, c.leases = []string{"--leases"}, true
	case "memory":
		c.flags = []string{"--memory-bytes", "1MiB"}
	case "tls":
		secrets := filepath.Join(c.dir, "secrets")
		c.admin("credentials", "new", secrets, c.host)
		c.flags = []string{"--credentials", secrets + "/node"}
		c.login = []string{"--login", secrets + "/logins/admin"}
		c.tls = &tls.Config{RootCAs: x509.NewCertPool(), ServerName: c.host}
		c.tls.RootCAs.AppendCertsFromPEM([]byte(c.secret("app", "ca.crt")))
		c.password = c.secret("app", "password")
	}
	return c
}

func (c *cluster) found(groups int) {
	for _, n := range c.nodes() {
		n.await("/healthz")
	}
	if out, status := c.init(c.nodes(), "--groups", fmt.Sprint(groups)); status != 0 {
		panic(out)
	}
	c.settle("founding")
}

// init runs that command. If it founds a cluster, all clients name that one from then on.
func (c *cluster) init(nodes []*node, flags ...string) (string, int) {
	out, status := c.try(slices.Concat([]string{"init"}, flags, addrs(nodes))...)
	if url := regexp.MustCompile(`(?m)^rediss?://app:(\S+)@`).FindStringSubmatch(out); url != nil {
		c.id = url[1]
	}
	return out, status
}

// naming returns the password that names the cluster, for a user with that secret or with none.
func (c *cluster) naming(secret string) string { return strings.Trim(c.id+"."+secret, ".") }

func (c *cluster) url(addr string) string {
	if c.id == "" {
		return addr
	}
	return "redis://app:" + c.id + "@" + addr
}

func addrs(nodes []*node) (all []string) {
	for _, n := range nodes {
		all = append(all, n.addr)
	}
	return all
}

func (c *cluster) secret(user, file string) string {
	return strings.TrimSpace(string(must(os.ReadFile(filepath.Join(c.dir, "secrets/logins", user, file)))))
}

// try runs an operator's command. Those that must name the cluster get a URL in place of their address.
func (c *cluster) try(args ...string) (string, int) {
	args = slices.Concat(args, c.login)
	for i, arg := range args {
		if args[0] != "init" && args[0] != "status" && strings.HasPrefix(arg, c.host+":") {
			args[i] = c.url(arg)
		}
	}
	return tappet(args...)
}

func (c *cluster) admin(args ...string) {
	if out, status := c.try(args...); status != 0 {
		panic(fmt.Sprint(args, out))
	}
}

func (c *cluster) nodes() []*node {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.members
}

// add starts a node on an empty disk. Flags override the usual ones.
func (c *cluster) add(flags ...string) *node {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.made++
	port := func(base int) string { return fmt.Sprintf("%s:%d", c.host, base+c.made) }
	n := &node{name: fmt.Sprint("n", c.made), addr: port(21000), peer: port(21100), http: port(21200), wrapper: c.wrapper}
	n.dir, n.witness = filepath.Join(c.dir, n.name), filepath.Join(c.witnesses, n.name)
	c.net.proxy(n, port(21300))
	// A short log makes nodes snapshot, and catch up from snapshots, many times in a run.
	n.args = append([]string{"serve", "--name", n.name, "--dir", n.dir, "--witness-dir", n.witness, "--log-bytes", "8MiB",
		"--listen", n.addr, "--peer", port(21300), "--http", n.http, "--advertise-peer", n.peer}, c.flags...)
	for i := 1; i <= 7; i++ {
		if i != c.made {
			n.args = append(n.args, "--join", fmt.Sprintf("%s:%d", c.host, 21100+i))
		}
	}
	n.args = append(n.args, flags...)
	c.members = append(slices.Clone(c.members), n)
	n.start()
	return n
}

func (c *cluster) forget(n *node) {
	kill(n)
	c.mu.Lock()
	defer c.mu.Unlock()
	c.members = slices.DeleteFunc(slices.Clone(c.members), func(m *node) bool { return m == n })
}

// remember lets nodes that were forgotten through the network again.
func (c *cluster) remember(nodes ...*node) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.members = slices.Concat(c.members, nodes)
}

// settle waits until every node votes in all its groups, so that the next fault stays within the assumptions.
func (c *cluster) settle(after string) bool {
	deadline := time.Now().Add(40 * time.Second)
	for calm := 0; calm < 3; calm++ {
		time.Sleep(100 * time.Millisecond)
		for _, n := range c.nodes() {
			if n.says("/readyz") {
				continue
			}
			if calm = -1; !n.running() || time.Now().After(deadline) {
				c.saveStatus(c.nodes()[0])
				unaided.breach("after %s, %s is not ready (running: %v)", after, n.dir, n.running())
				return false
			}
		}
	}
	unaided.ops.Add(1)
	return true
}

// saveStatus keeps a node's view of an outage as evidence.
func (c *cluster) saveStatus(n *node) {
	path := filepath.Join(c.dir, time.Now().Format("status-15.04.05.txt"))
	status, _ := c.try("status", n.addr)
	check(os.WriteFile(path, []byte(status), 0o644))
}

func (c *cluster) close() {
	kill(c.nodes()...)
	check(os.RemoveAll(c.witnesses))
}

func (n *node) says(path string) bool {
	reply, err := (&http.Client{Timeout: time.Second}).Get("http://" + n.http + path)
	if err != nil {
		return false
	}
	defer reply.Body.Close()
	_, _ = io.Copy(io.Discard, reply.Body)
	return reply.StatusCode == http.StatusOK
}

// await says whether a path answers 200 within 40 s.
func (n *node) await(path string) bool {
	for from := time.Now(); time.Since(from) < 40*time.Second; time.Sleep(50 * time.Millisecond) {
		if n.says(path) {
			return true
		}
	}
	return false
}

func (n *node) start() {
	check(os.MkdirAll(n.witness, 0o700))
	logs := must(os.OpenFile(n.dir+".log", os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o644))
	defer logs.Close()
	argv := slices.Concat(n.wrapper, []string{*program}, n.args)
	cmd := exec.Command(argv[0], argv[1:]...)
	cmd.Env = append(os.Environ(), fmt.Sprint("GOMAXPROCS=", *cores))
	cmd.Stderr, cmd.SysProcAttr = logs, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	check(cmd.Start())
	n.pid.Store(int64(cmd.Process.Pid))
	exited := make(chan struct{})
	n.exited = exited
	go func() {
		_ = cmd.Wait()
		close(exited)
	}()
}

func (n *node) flag(name string) string { return n.args[slices.Index(n.args, name)+1] }

// drop takes a flag and its values from the node's next start.
func (n *node) drop(flag string) {
	for i := slices.Index(n.args, flag); i >= 0; i = slices.Index(n.args, flag) {
		n.args = slices.Delete(n.args, i, i+2)
	}
}

// endsWithin says whether the node has ended by then.
func (n *node) endsWithin(limit time.Duration) bool {
	select {
	case <-n.exited:
	case <-time.After(limit):
	}
	return !n.running()
}

func (n *node) running() bool {
	select {
	case <-n.exited:
		return false
	default:
		return true
	}
}

func signal(s syscall.Signal, nodes ...*node) {
	for _, n := range nodes {
		if n.running() {
			_ = syscall.Kill(int(n.pid.Load()), s)
		}
	}
}

func kill(nodes ...*node) {
	signal(syscall.SIGKILL, nodes...)
	for _, n := range nodes {
		<-n.exited
	}
}

func start(nodes ...*node) {
	for _, n := range nodes {
		if !n.running() {
			n.start()
		}
	}
}

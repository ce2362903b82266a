// Package lab runs a cluster of real processes on this machine, and lets its owner kill, pause,
// wipe and measure them. The commands dev, bench and torture, and the end-to-end tests, stand on it.
package lab

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/harrowgate/tappet/client"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/net/clusterid"
	"github.com/harrowgate/tappet/internal/net/security"
)

const (
	// With a chosen client port, a node's other ports are these far above it, if they are free.
	httpPortOffset, peerPortOffset, plainPortOffset = 1000, 2000, 3000
	// seedsMax is the number of nodes whose addresses every node is started with.
	seedsMax = 5
)

// Config describes a cluster. The zero value is five nodes and 60 groups that leave no trace.
type Config struct {
	Binary string // the tappet command; default: this process's own
	Dir    string // default: a temporary directory that Close removes
	Nodes  int    // default 5
	Groups int    // default 60
	Port   int    // the first client port; default: any that are free

	Machines Machines    // if set, each node is kept to one of them
	Flags    []string    // added to every node's `tappet serve`
	Prepare  func(*Node) // may change a node's Argv and Env before its first start
	// MemoryBytes, if set, gives each of so many nodes its limit. Otherwise each takes the machine for its own.
	MemoryBytes func(nodes int) int64
	Secure      bool // make credentials in Dir, and use TLS and passwords throughout
	// Credentials, if set, are another cluster's, which a Secure one then shares.
	Credentials security.Set
	Plain       bool // give each node a plain address
	// MustBeNamed founds it as an operator would. Otherwise it is a dev cluster, which also serves clients that name none.
	MustBeNamed bool

	// lasting is for a cluster that a later process will resume: its witnesses stay where
	// `tappet serve` puts them, instead of in a directory that Close removes.
	lasting  bool
	founded  bool // Dir already holds the cluster
	founding bool // it may: the last run ended during init

	waiting func(*Node, error) // Dev's
}

// A Node is one `tappet serve`.
type Node struct {
	Process
	Addr, Peer, HTTP string // host:port for clients, for other nodes and for monitoring
	Plain            string // its plain address
	WitnessDir       string // empty under Dev
}

// Wipe kills the node and empties its disk.
func (n *Node) Wipe() error {
	n.Kill()
	return os.RemoveAll(n.Dir)
}

// Reboot kills the node and drops its witness, as a restart of the machine would.
// The node stays down until Start.
func (n *Node) Reboot() error {
	n.Kill()
	if err := os.RemoveAll(n.WitnessDir); err != nil {
		return err
	}
	return os.MkdirAll(n.WitnessDir, 0o700)
}

// A Cluster is a set of nodes on loopback.
type Cluster struct {
	Dir   string
	Nodes []*Node // Add appends to it

	Credentials security.Set    // if Config.Secure
	Login       security.Client // an admin's, which names the cluster

	config    Config
	witnesses string
	temporary []string // directories that Close removes
}

// Start starts a cluster, founds it, and returns once every group serves.
func Start(ctx context.Context, config Config) (*Cluster, error) {
	config.Nodes = cmp.Or(config.Nodes, 5)
	config.Groups = cmp.Or(config.Groups, 60)
	if err := placement.CheckNodeCount(config.Nodes); err != nil && !config.founded { // or the nodes say what to do
		return nil, err
	}
	c := &Cluster{Dir: config.Dir, config: config}
	if err := c.start(ctx); err != nil {
		c.Close()
		return nil, err
	}
	return c, nil
}

func (c *Cluster) start(ctx context.Context) error {
	if err := c.settle(); err != nil {
		return err
	}
	if c.config.Secure {
		if err := c.secure(); err != nil {
			return err
		}
	}
	for range c.config.Nodes {
		if _, err := c.plan(); err != nil {
			return err
		}
	}
	for _, n := range c.Nodes {
		if err := c.launch(n, c.Nodes); err != nil {
			return err
		}
	}
	fresh, err := c.isFresh(ctx)
	if err == nil && fresh {
		err = c.Found(ctx)
	}
	if err == nil && !c.config.founded {
		err = c.noteShape(false)
	}
	if err == nil && c.config.waiting != nil {
		err = c.awaitReady(ctx)
	}
	if err != nil {
		return err
	}
	return c.WaitServing(ctx)
}

// Found runs `tappet init` on all the nodes, which must be empty. From then on, Login and URL name the new cluster.
func (c *Cluster) Found(ctx context.Context) error {
	if err := c.waitListening(ctx, c.Nodes); err != nil {
		return err
	}
	if err := c.noteShape(true); err != nil {
		return err
	}
	// The binary may be of an earlier release, which would refuse --for-dev as a flag, and prints no URL.
	env := []string{"TAPPET_FOR_DEV=" + strconv.FormatBool(!c.config.MustBeNamed)}
	out, err := c.run(ctx, env, append([]string{"init", "--groups", strconv.Itoa(c.config.Groups)}, c.Addrs()...))
	if err != nil {
		return err
	}
	var printed security.Client
	if words := strings.Fields(string(out)); security.IsURL(string(out)) {
		_, err = printed.UseURL(words[len(words)-1])
	}
	c.SetID(printed.Cluster())
	return err
}

// SetID has Login and URL name the cluster with that id.
func (c *Cluster) SetID(id string) {
	_, secret := clusterid.Split(c.Login.Password)
	c.Login.Password = clusterid.Password(id, secret)
}

// URL names the cluster, and leads to the address. It holds no secret.
func (c *Cluster) URL(addr string) string {
	return security.URL(c.Login.Cluster(), addr, c.config.Secure)
}

// settle finds the binary and makes the directories.
func (c *Cluster) settle() (err error) {
	if c.config.Binary == "" {
		if c.config.Binary, err = os.Executable(); err != nil {
			return err
		}
	}
	if c.Dir == "" {
		if c.Dir, err = c.makeTemporary(""); err != nil {
			return err
		}
	}
	if c.Dir, err = filepath.Abs(c.Dir); err != nil {
		return err
	}
	if !c.config.lasting {
		if c.witnesses, err = c.makeTemporary("/dev/shm"); err != nil {
			if c.witnesses, err = c.makeTemporary(""); err != nil {
				return err
			}
		}
	}
	return os.MkdirAll(c.Dir, 0o755)
}

func (c *Cluster) secure() (err error) {
	if c.Credentials = c.config.Credentials; c.Credentials == "" {
		c.Credentials = security.Set(filepath.Join(c.Dir, "credentials"))
		if err := c.Credentials.Create(); err != nil {
			return err
		}
	}
	c.Login, err = security.OpenClient(c.Credentials.LoginDir("admin"))
	return err
}

// ClientOptions say how to reach the cluster.
func (c *Cluster) ClientOptions() client.Options {
	return client.Options{Addrs: c.Addrs(), TLS: c.Login.TLS, Username: c.Login.Username, Password: c.Login.Password}
}

func (c *Cluster) makeTemporary(parent string) (string, error) {
	dir, err := os.MkdirTemp(parent, "tappet-lab-")
	if err == nil {
		c.temporary = append(c.temporary, dir)
	}
	return dir, err
}

// plan appends a node with its name, directories and addresses.
func (c *Cluster) plan() (n *Node, err error) {
	name := "n" + strconv.Itoa(len(c.Nodes)+1)
	n = &Node{Process: Process{Name: name, Dir: filepath.Join(c.Dir, name), Log: filepath.Join(c.Dir, name+".log")}}
	if c.witnesses != "" {
		n.WitnessDir = filepath.Join(c.witnesses, name)
		if err := os.Mkdir(n.WitnessDir, 0o700); err != nil {
			return nil, err
		}
	}
	var httpPort, peerPort, plainPort int
	if c.config.Port == 0 {
		if n.Addr, err = FreeAddr(0); err != nil {
			return nil, err
		}
	} else {
		port := c.config.Port + len(c.Nodes)
		n.Addr, httpPort, peerPort, plainPort = loopback(port), port+httpPortOffset, port+peerPortOffset, port+plainPortOffset
		if err := free(n.Addr); err != nil {
			return nil, fmt.Errorf("%s needs port %d; end what uses it, or choose another first port: %w", name, port, err)
		}
	}
	if n.HTTP, err = FreeAddr(httpPort); err != nil {
		return nil, err
	}
	if n.Peer, err = FreeAddr(peerPort); err != nil {
		return nil, err
	}
	if c.config.Plain {
		if n.Plain, err = FreeAddr(plainPort); err != nil {
			return nil, err
		}
	}
	c.Nodes = append(c.Nodes, n)
	return n, nil
}

func (c *Cluster) launch(n *Node, others []*Node) error {
	var seeds []string
	for _, seed := range others[:min(len(others), seedsMax)] {
		seeds = append(seeds, seed.Peer)
	}
	n.Argv = []string{c.config.Binary, "serve", "--name", n.Name, "--dir", n.Dir,
		"--listen", n.Addr, "--peer", n.Peer, "--http", n.HTTP, "--join", strings.Join(seeds, ",")}
	if n.Plain != "" {
		n.Argv = append(n.Argv, "--plain", n.Plain)
	}
	if n.WitnessDir != "" {
		n.Argv = append(n.Argv, "--witness-dir", n.WitnessDir)
	}
	if c.config.Secure {
		n.Argv = append(n.Argv, "--credentials", c.Credentials.NodeDir())
	}
	if share := c.config.MemoryBytes; share != nil {
		n.Argv = append(n.Argv, "--memory-bytes", fmt.Sprint(share(c.config.Nodes)))
	}
	n.Argv = c.config.Machines.On(slices.Index(c.Nodes, n), append(n.Argv, c.config.Flags...))
	if c.config.Prepare != nil {
		c.config.Prepare(n)
	}
	return n.Start()
}

// Add starts one more node, which joins by itself, and returns once it listens.
func (c *Cluster) Add(ctx context.Context) (*Node, error) { return c.AddAs(ctx, "") }

// AddAs is Add for a new machine that takes over a name.
func (c *Cluster) AddAs(ctx context.Context, name string) (*Node, error) {
	n, err := c.plan()
	if err != nil {
		return nil, err
	}
	n.Name = cmp.Or(name, n.Name)
	running := slices.DeleteFunc(slices.Clone(c.Nodes), func(n *Node) bool { return !n.Running() }) // the founders may all be gone
	if err := c.launch(n, running); err != nil {
		return nil, err
	}
	return n, c.waitListening(ctx, []*Node{n})
}

// Tappet runs the cluster's binary with the arguments, and returns what it printed.
func (c *Cluster) Tappet(ctx context.Context, args ...string) ([]byte, error) {
	return c.run(ctx, nil, args)
}

func (c *Cluster) run(ctx context.Context, env, args []string) ([]byte, error) {
	if c.config.Secure {
		args = append(args, "--login", c.Credentials.LoginDir("admin"))
	}
	var complaint strings.Builder
	cmd := exec.CommandContext(ctx, c.config.Binary, args...)
	// A login that the user has exported is for another cluster.
	cmd.Env = slices.Concat(os.Environ(), []string{"TAPPET_LOGIN="}, env)
	cmd.Stderr, cmd.SysProcAttr = &complaint, ChildAttributes() // an init that outlived us would found the next run's nodes
	out, err := cmd.Output()
	if err != nil {
		return out, fmt.Errorf("tappet %s: %w: %s", args[0], err, strings.TrimSpace(complaint.String()))
	}
	return out, nil
}

// Addrs returns every node's client address.
func (c *Cluster) Addrs() []string {
	addrs := make([]string, len(c.Nodes))
	for i, n := range c.Nodes {
		addrs[i] = n.Addr
	}
	return addrs
}

// Usage returns what each node has cost.
func (c *Cluster) Usage() []Usage {
	usage := make([]Usage, len(c.Nodes))
	for i, n := range c.Nodes {
		usage[i] = n.Usage()
	}
	return usage
}

// Crashed returns an error if any node has ended by itself.
func (c *Cluster) Crashed() error {
	var errs []error
	for _, n := range c.Nodes {
		errs = append(errs, n.Crashed())
	}
	return errors.Join(errs...)
}

// Each does something to every node at the same moment, as in c.Each((*Node).Kill).
func (c *Cluster) Each(do func(*Node)) {
	var all sync.WaitGroup
	for _, n := range c.Nodes {
		all.Go(func() { do(n) })
	}
	all.Wait()
}

// Close kills the nodes that still run, and removes what the cluster made in temporary places.
func (c *Cluster) Close() {
	c.Each((*Node).Kill)
	for _, dir := range c.temporary {
		_ = os.RemoveAll(dir) // nothing more can be done about it
	}
}

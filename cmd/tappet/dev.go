package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/forward"
	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/node"
)

func init() {
	var config lab.Config
	var proxy proxyPort
	var withStandby bool
	cmd := &cobra.Command{
		Use:   "dev",
		Short: "Run a cluster on this machine until interrupted",
		Long: `Starts a cluster on loopback, one process a node, and stays in the foreground.
On a directory that it has used before, it resumes with the data that is there.

After a reboot, a single node waits for your word that DIR is the newest copy of its data. dev keeps
it running, and prints the command that gives it. More nodes check each other and need no word, but
they cannot notice if all of DIR went back to an old copy across a reboot.

Once every group serves, it writes DIR/nodes.json, with each node's addresses, process id
and command line. Kill any node and start it again by hand: dev says that it ended, and does not interfere.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			switch {
			case placement.CheckNodeCount(config.Nodes) != nil || config.Nodes > 1000:
				return exitError{2, errors.New("--nodes must be 1, or from 3 to 1000")}
			case config.Groups < 1 || config.Groups > placement.GroupsMax:
				return exitError{2, fmt.Errorf("--groups must be from 1 to %d", placement.GroupsMax)}
			case withStandby && (config.Nodes > devStandbyPorts || config.Port+devStandbyPorts+config.Nodes-1 > 65535):
				return exitError{2, fmt.Errorf("with --standby, the second site's ports are %d above the first's, so choose fewer --nodes or a lower --port", devStandbyPorts)}
			case config.Port < 1 || config.Port+config.Nodes-1 > 65535:
				return exitError{2, errors.New("--port must leave room for one port a node, from 1 to 65535")}
			}
			// A flag left out means whatever the directory already holds.
			if !cmd.Flags().Changed("nodes") {
				config.Nodes = 0
			}
			if !cmd.Flags().Changed("groups") {
				config.Groups = 0
			}
			if os.Getenv("TAPPET_MEMORY_BYTES") == "" { // the nodes read that themselves
				config.MemoryBytes = node.DefaultMemoryBytes
			}
			serveProxy, err := openDevProxy(proxy)
			if err != nil {
				return exitError{2, err}
			}
			fmt.Fprintf(cmd.ErrOrStderr(), "Starting the cluster in %s ...\n", config.Dir)
			ctx, stop := untilHangup(cmd.Context())
			defer stop()
			if withStandby {
				return devSites(ctx, config, runDev(cmd.ErrOrStderr()), serveProxy)
			}
			return runDev(cmd.ErrOrStderr())(ctx, config, func(c *lab.Cluster) {
				go serveProxy(ctx, c)
				printDevNodes(c)
				_, port, _ := net.SplitHostPort(c.Nodes[0].Addr)
				fmt.Printf("Every group serves. Hold a seat for ten minutes:\n\n"+
					"  redis-cli -c -p %s SET '{train:12}:seat:4' held:k3:ann NX GET PX 600000\n\n"+
					"Logs are beside %s. Ctrl-C stops the nodes.\n", port, filepath.Join(config.Dir, lab.NodesFile))
			})
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&config.Dir, "dir", "tappet-dev", "directory for the nodes' data and logs")
	flags.IntVar(&config.Nodes, "nodes", 5, "number of nodes")
	flags.IntVar(&config.Groups, "groups", 60, "number of Raft groups")
	flags.IntVar(&config.Port, "port", 7001, "first client port")
	// This is for trying 'tappet standby'. It is off because it doubles the processes. See journal/standby.md.
	flags.BoolVar(&withStandby, "standby", false, "also run a second site in DIR/standby, as the standby of the first")
	// This gives a container one port to publish. It is off because each node has a plain address already. See journal/plain-address.md.
	flags.StringVar(&proxy.addr, "proxy", "", "also serve the whole cluster as one standalone Redis on this HOST:PORT")
	// This lets a container's port be reached. It is off because anyone who connects is an admin. Turn it on only for data that does not matter.
	flags.BoolVar(&proxy.insecure, "insecure", false, "let --proxy listen beyond loopback: anyone who can connect is an admin")
	root.AddCommand(cmd)
}

// runDev returns a runner that says what keeps a node from serving.
func runDev(out io.Writer) devRunner {
	return func(ctx context.Context, config lab.Config, serving func(*lab.Cluster)) error {
		return lab.Dev(ctx, config, func(n *lab.Node, why error) {
			fmt.Fprintf(out, "\n%s does not serve yet: %v\n", n.Name, why)
			if strings.Contains(why.Error(), "'tappet node vouch'") {
				fmt.Fprintf(out, "Only if %s is the newest copy of its data, run this in another terminal:\n\n  %s node vouch %s\n", n.Dir, n.Argv[0], n.Addr)
			}
		}, serving, func(n *lab.Node) {
			fmt.Fprintf(out, "\n%v\ndev leaves it down. To start it again:\n\n  %s\n", n.Crashed(), strings.Join(n.Argv, " "))
		})
	}
}

func printDevNodes(c *lab.Cluster) {
	for _, n := range c.Nodes {
		fmt.Printf("  %-4s %s   plain %s   status page http://%s   pid %d\n", n.Name, n.Addr, n.Plain, n.HTTP, n.PID())
	}
}

// openDevProxy listens at once, so that a bad address stops dev before it starts any node, and early clients wait.
func openDevProxy(port proxyPort) (serve func(context.Context, *lab.Cluster), _ error) {
	if port.addr == "" {
		return func(context.Context, *lab.Cluster) {}, nil
	}
	listener, _, err := port.open("--proxy")
	return func(ctx context.Context, c *lab.Cluster) {
		proxy := forward.Proxy{Cluster: c.ClientOptions(), Log: slog.Default()}
		if err := proxy.Serve(ctx, listener); err != nil {
			slog.Error("the proxy has ended", "reason", err)
		}
	}, err
}

package main

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/disk/wal"
	"github.com/harrowgate/tappet/internal/net/clusterid"
	"github.com/harrowgate/tappet/internal/net/security"
	"github.com/harrowgate/tappet/internal/ops/admin"
	"github.com/harrowgate/tappet/internal/typed"
	"github.com/harrowgate/tappet/internal/typed/textfile"
)

func init() {
	var founding admin.Founding
	var timeout time.Duration
	var file idFile
	cmd := &cobra.Command{
		Use:   "init ADDRESS...",
		Short: "Found a cluster on nodes that are running and empty, and print its URL",
		Long: `Founds a cluster on the nodes with these client addresses, and waits until every group can
commit. Give at least three nodes, or a single one, which can never take in others. It changes
nothing unless every one of them is empty. If they all belong to one cluster already, it prints
the same URL again.

The last line of its output is the cluster's URL, which holds an id drawn at random. The cluster
serves only clients that give that id. So if all nodes are wiped and init runs again, the programs
of the first cluster get errors, and never an empty store.

In a script that may run again, give --id-file on a disk that outlasts the nodes. Once that file
exists, init founds nothing. It prints the same URL if the cluster serves, and fails otherwise.

There is no need to choose a number of groups. The default of 4 for each node, and at least 20, is
the fastest, and the cluster adds more as it needs them. It never has fewer than --groups.`,
		Args: needs(1, -1),
		RunE: func(cmd *cobra.Command, args []string) error {
			addrs, err := readAddresses(args)
			if err != nil {
				return err
			}
			if cmd.Flags().Changed("groups") && (founding.Groups < 1 || founding.Groups > placement.GroupsMax) {
				return exitError{2, fmt.Errorf("--groups must be from 1 to %d", placement.GroupsMax)}
			}
			ctx, cancel := context.WithTimeout(cmd.Context(), timeout)
			defer cancel()
			if file != "" {
				founding.Record = file.create
				if id, err := file.read(); err == nil {
					return confirm(ctx, addrs, id, "delete "+string(file))
				} else if !errors.Is(err, fs.ErrNotExist) {
					return err
				}
			}
			if id := login.Cluster(); id != "" {
				return confirm(ctx, addrs, id, "give addresses that name no cluster")
			}
			return found(ctx, addrs, founding)
		},
	}
	flags := cmd.Flags()
	flags.IntVar(&founding.Groups, "groups", 0, "number of Raft groups that share the keys (default 4 a node, and at least 20)")
	flags.DurationVar(&timeout, "timeout", 2*time.Minute, "how long to wait for the groups")
	flags.StringVar((*string)(&file), "id-file", "", "keep the cluster's id in this file; if it exists, found nothing")
	// This lets 'redis-cli -c' in with no password; there is no gain to measure. It is off because such a cluster also serves
	// programs that have strayed from an older one. 'tappet dev' and tests turn it on. See journal/naming-the-cluster.md.
	flags.BoolVar(&founding.Dev, "for-dev", false, "")
	_ = flags.MarkHidden("for-dev") // it exists
	root.AddCommand(cmd)
}

func found(ctx context.Context, addrs []string, founding admin.Founding) error {
	m, err := operator().Init(ctx, addrs, founding)
	if earlier, ok := errors.AsType[admin.FoundedError](err); ok {
		return adopt(ctx, addrs, earlier, founding.Record)
	}
	if m != nil { // the cluster exists, even if its groups were slow to commit
		fmt.Printf("Founded cluster %s: %d nodes, %d groups of %d replicas.\n", m.Cluster, len(m.Nodes), m.DataGroups(), len(m.Groups[1].Members))
		printURL(m.Cluster, m.Nodes[0].Client)
	}
	return err
}

// adopt is for a cluster that was founded earlier, and that neither a URL nor an id file has named.
// It waits only for an init that has just finished: a cluster that is in trouble needs its operator.
func adopt(ctx context.Context, addrs []string, earlier admin.FoundedError, record func(id string) error) error {
	ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	advertised, err := operator().Confirm(ctx, addrs, earlier.Cluster)
	if err != nil {
		return fmt.Errorf("%w, so nothing was changed; but not all of its groups serve, so see 'tappet status'", earlier)
	}
	if record != nil {
		if err := record(earlier.Cluster); err != nil {
			return err
		}
	}
	printFoundedEarlier(earlier.Cluster, advertised)
	return nil
}

func confirm(ctx context.Context, addrs []string, id, toFoundAnew string) error {
	advertised, err := operator().Confirm(ctx, addrs, id)
	if err != nil {
		return fmt.Errorf("%w\nNothing was founded. Only if cluster %s is gone for good, %s to found a new, empty one", err, id, toFoundAnew)
	}
	printFoundedEarlier(id, advertised)
	return nil
}

func printFoundedEarlier(id, addr string) {
	fmt.Printf("Cluster %s was founded earlier, and serves. Nothing was changed, and --groups was ignored.\n", id)
	printURL(id, addr)
}

func printURL(id, addr string) {
	if login.TLS != nil {
		fmt.Println("Use this URL with a login. For a Redis client, 'tappet credentials url' puts the login's secret into it.")
	}
	fmt.Println(security.URL(id, addr, login.TLS != nil))
}

// An idFile is the path of a file that holds a cluster's id, as the password that names it. It is written once.
type idFile string

func (f idFile) read() (id string, _ error) {
	text, err := textfile.Read(string(f))
	if err != nil {
		return "", err
	}
	if id, _ = clusterid.Split(typed.Trim(string(text))); id == "" {
		return "", fmt.Errorf("%s exists, so nothing was founded, but it does not hold a line of the form tappet-ID", f)
	}
	return id, nil
}

func (f idFile) create(id string) error {
	file, err := os.OpenFile(string(f), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
	if err != nil {
		return err
	}
	_, err = fmt.Fprintln(file, clusterid.Password(id, ""))
	if err = errors.Join(err, file.Sync(), file.Close(), wal.SyncDir(wal.OS{}, filepath.Dir(string(f)))); err != nil {
		return errors.Join(err, os.Remove(string(f)))
	}
	return nil
}

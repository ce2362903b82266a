package main

import (
	"context"
	"encoding/json"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/harrowgate/tappet/internal/base/pause"
	"github.com/harrowgate/tappet/internal/ops/admin"
)

func init() {
	var asJSON bool
	cmd := &cobra.Command{
		Use:   "status [URL | ADDRESS]",
		Short: "Show the nodes and groups, with leaders and lag",
		Long: `Shows the cluster of the node with this client address (default 127.0.0.1:7001).
Group 0 holds the cluster's map, and no keys. LIVE counts the voters that answer.
SPARE is how many more nodes the group could lose, of those that also keep up and can
store. Lag is in log entries. A figure is "unknown" if the node or the leader that
knows it did not answer, or has yet to measure it. With --json it is null or absent.

The exit status is 0 only if every group can take a write.`,
		Args: needs(0, 1),
		RunE: func(cmd *cobra.Command, args []string) error {
			s, err := lookAt(cmd.Context(), append(args, "127.0.0.1:7001")[0])
			if err != nil {
				return err
			}
			if asJSON {
				err = json.NewEncoder(os.Stdout).Encode(s)
			} else {
				s.Print(os.Stdout)
			}
			if err == nil && !s.Serves() {
				err = exitError{status: 1}
			}
			return err
		},
	}
	// JSON is for programs, so turn it on in scripts; it is off because people read the default. No gain was measured. See
	// journal/watching.md.
	cmd.Flags().BoolVar(&asJSON, "json", false, "print one JSON object")
	root.AddCommand(cmd)
}

// lookAt waits out a change of leader, as a write would.
func lookAt(ctx context.Context, addr string) (*admin.Status, error) {
	const patience, interval = time.Second, 200 * time.Millisecond
	for start := time.Now(); ; {
		s, err := operator().Status(ctx, addr)
		if err != nil || s.Serves() || time.Since(start) > patience || !pause.For(ctx, interval) {
			return s, err
		}
	}
}

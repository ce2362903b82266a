package main

import (
	"bytes"
	"encoding/json"
	"errors"
	"os"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sys/unix"

	"github.com/harrowgate/tappet/internal/base/pause"
)

func init() {
	var asJSON bool
	var rows int
	cmd := &cobra.Command{
		Use:   "top [URL | ADDRESS]",
		Short: "Show the hottest tags, the busiest clients, the slowest commands and the largest keys",
		Long: `Shows what has kept the cluster busy in the last 5 s. On a terminal it goes on until it is interrupted.
The figures come from samples, and a tag or a client that was sampled too seldom to tell is left out.
The largest keys are not sampled: they are those that take the most memory now, from 4 KiB up.

A client is the connections from one host with one user and one name (CLIENT SETNAME). WORK is its
share of the nodes' work, by its commands, their bytes and their time. VIA is the host of its proxy or
plain address, which is where CLIENT KILL must then be sent. A script is named by its SHA-1.`,
		Args: needs(0, 1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if rows < 1 {
				return exitError{2, errors.New("--rows must be at least 1")}
			}
			for {
				top, err := operator().Top(cmd.Context(), append(args, "127.0.0.1:7001")[0])
				switch {
				case err != nil:
					return err
				case asJSON:
					return json.NewEncoder(os.Stdout).Encode(top)
				case !isTerminal(os.Stdout):
					top.Print(os.Stdout, rows)
					return nil
				}
				screen := bytes.NewBufferString("\x1b[H\x1b[2J") // This clears it.
				top.Print(screen, rows)
				if _, err := screen.WriteTo(os.Stdout); err != nil || !pause.For(cmd.Context(), 2*time.Second) {
					return err
				}
			}
		},
	}
	// JSON is for programs, so turn it on in scripts; it is off because people read the default. See journal/sampling.md.
	cmd.Flags().BoolVar(&asJSON, "json", false, "print one JSON object")
	cmd.Flags().IntVar(&rows, "rows", 6, "rows in each list, up to 30")
	root.AddCommand(cmd)
}

func isTerminal(f *os.File) bool {
	_, err := unix.IoctlGetWinsize(int(f.Fd()), unix.TIOCGWINSZ)
	return err == nil
}

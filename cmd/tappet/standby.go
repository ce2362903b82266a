package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/harrowgate/tappet/internal/disk/wal"
	"github.com/harrowgate/tappet/internal/net/clusterid"
	"github.com/harrowgate/tappet/internal/net/security"
	"github.com/harrowgate/tappet/internal/ops/sites"
	"github.com/harrowgate/tappet/internal/resp"
)

func init() {
	cmd := family("standby", "Keep a second site that can take over",
		standbyStart(), standbyStatus(), standbySwitch(), standbyPromote(), standbyRejoin(), standbyStop())
	cmd.PersistentPreRunE = func(cmd *cobra.Command, _ []string) error { return root.PersistentPreRunE(cmd, nil) } // Each URL names a cluster of its own.
	root.AddCommand(cmd)
}

// onSites returns the body of a command whose arguments each lead to one site.
func onSites(run func(ctx context.Context, at ...*sites.Site) error) func(*cobra.Command, []string) error {
	return func(cmd *cobra.Command, args []string) error {
		var opened []*sites.Site
		for _, addr := range args {
			own, a := login, operator()
			if security.IsURL(addr) {
				_, own.Password = clusterid.Split(own.Password)
				var err error
				if addr, err = own.UseURL(addr); err != nil {
					return exitError{2, err}
				}
			}
			a.Dialer = resp.Dialer(own)
			s, err := sites.Open(cmd.Context(), a, addr)
			if err != nil {
				return err
			}
			opened = append(opened, s)
		}
		return run(cmd.Context(), opened...)
	}
}

func printPairURL(primary, standby *sites.Site) {
	const seeds = 3
	addrs := append(primary.Clients[:min(seeds, len(primary.Clients))], standby.Clients[:min(seeds, len(standby.Clients))]...)
	fmt.Printf("The Go client and the proxy move over by themselves if they are given this URL:\n\n  %s\n",
		security.URL(primary.Site.Name, strings.Join(addrs, ","), primary.Admin.Dialer.TLS != nil))
}

func standbyStart() *cobra.Command {
	return &cobra.Command{
		Use:   "start PRIMARY_URL STANDBY_URL",
		Short: "Make an empty cluster the standby of another",
		Long: `Closes the second cluster to clients, copies the first into it, and returns once it has caught up.
It then follows by itself. The two sites' peer ports must reach each other, and both need the same credentials.

The sites carry on if this command is interrupted. Run it again to go on watching.`,
		Args: needs(2, 2),
		RunE: onSites(func(ctx context.Context, at ...*sites.Site) error {
			if err := sites.Start(ctx, at[0], at[1]); err != nil {
				return err
			}
			fmt.Println(at[1].Status)
			printPairURL(at[0], at[1])
			return nil
		}),
	}
}

func standbyStatus() *cobra.Command {
	var asJSON bool
	cmd := &cobra.Command{
		Use:   "status URL",
		Short: "Say which site this is, and how far the standby is behind",
		Long:  `Asks either site. It exits with 1 unless there is a standby that has a whole copy, and is at most 5 s behind.`,
		Args:  needs(1, 1),
		RunE: onSites(func(ctx context.Context, at ...*sites.Site) error {
			status, err := at[0].Report(ctx)
			if err != nil {
				return err
			} else if asJSON {
				err = json.NewEncoder(os.Stdout).Encode(status)
			} else {
				fmt.Println(&status)
			}
			if err == nil && (!status.Heard || status.Lags()) {
				err = errors.New("no standby is close behind")
			}
			return err
		}),
	}
	cmd.Flags().BoolVar(&asJSON, "json", false, "print JSON, with times in nanoseconds")
	return cmd
}

func standbySwitch() *cobra.Command {
	var dropsArchive bool
	cmd := &cobra.Command{
		Use:   "switch PRIMARY_URL STANDBY_URL",
		Short: "Have the primary and its standby change places, with no loss",
		Long: `Stops the primary, gives the standby its last writes, and opens that. The old primary becomes the standby,
with no copy. If the standby does not have those writes within 3 s, the primary serves again.

The sites finish by themselves if this command is interrupted. It is safe to run again.`,
		Args: needs(2, 2),
		RunE: onSites(func(ctx context.Context, at ...*sites.Site) error {
			switched, err := sites.Switch(ctx, at[0], at[1], dropsArchive)
			if err != nil {
				return err
			} else if !switched {
				fmt.Print("The sites have changed places already. ")
			}
			fmt.Printf("%s is the primary and serves, and %s is its standby.\n", at[1].Cluster, at[0].Cluster)
			return nil
		}),
	}
	// This lets a switch go ahead while the archive's place is down. It is off because the times that the archive lacks can then never be restored. See journal/bugs/3641-a-switch-dropped-what-the-archive-lacked.md.
	cmd.Flags().BoolVar(&dropsArchive, "accept-archive-gap", false, "switch although the primary's archive is behind, and will never get the rest")
	return cmd
}

func standbyPromote() *cobra.Command {
	var isStopped bool
	cmd := &cobra.Command{
		Use:   "promote STANDBY_URL",
		Short: "Have the standby serve in place of a primary that is lost",
		Long: `Opens the standby at the last complete state that it has, which loses the primary's latest writes.
It refuses if the standby can reach the primary. A primary that is only cut off would go on selling the
same seats, so this needs --primary-is-stopped, unless standby-lag is set. Then it waits until the primary
must have stopped by itself.`,
		Args: needs(1, 1),
		RunE: onSites(func(ctx context.Context, at ...*sites.Site) error {
			takeover, err := sites.Promote(ctx, at[0], isStopped)
			if err != nil {
				return err
			}
			fmt.Printf("%s is the primary and serves.\n", at[0].Cluster)
			if since := time.UnixMilli(takeover.Since).UTC(); takeover.At != 0 {
				fmt.Printf("It has every write that was acknowledged before %s, which is %.1f s before it opened. Later ones may be lost.\n"+
					"Once the old primary is back, 'tappet standby rejoin' lists them.\n", since.Format("2006-01-02T15:04:05.000Z"), float64(takeover.At-takeover.Since)/1000)
			}
			return nil
		}),
	}
	// This is the operator's word. It is off because nothing else keeps two sites from serving; give it once every node of the primary is stopped. See journal/standby.md.
	cmd.Flags().BoolVar(&isStopped, "primary-is-stopped", false, "your word that no node of the primary is running")
	return cmd
}

func standbyRejoin() *cobra.Command {
	var r sites.Rejoining
	var file string
	cmd := &cobra.Command{
		Use:   "rejoin --lost FILE PRIMARY_URL OLD_PRIMARY_URL",
		Short: "List a replaced primary's lost writes, and make it the standby",
		Long: `Writes to FILE, as JSON lines, each change that the old primary made after the state at which the standby was
promoted. It then erases the old primary, and makes it the standby. If its logs no longer reach back to
that state, the list is incomplete, and nothing is erased without --erase.`,
		Args: needs(2, 2),
		RunE: onSites(func(ctx context.Context, at ...*sites.Site) error {
			r.Primary, r.Old, r.List = at[0], at[1], func(write func(io.Writer) error) error { return saveList(file, write) }
			err := r.Run(ctx)
			if r.Listed {
				fmt.Printf("%s lists %d lost changes.\n", file, r.Lines)
			}
			if len(r.Incomplete) > 0 {
				fmt.Printf("The list is incomplete: %s.\n", strings.Join(r.Incomplete, "; "))
			}
			if errors.Is(err, sites.ErrIncomplete) {
				return fmt.Errorf("%w, so nothing was erased; to keep the old primary's data, stop it and run 'tappet salvage --fenced', and to go on, add --erase", err)
			} else if err != nil {
				return err
			}
			fmt.Println(at[1].Status)
			return nil
		}),
	}
	cmd.Flags().StringVar(&file, "lost", "", "the new file for the list")
	// This gives up writes that nobody has seen. It is off for that reason; give it once they do not matter, or are salvaged. See journal/standby.md.
	cmd.Flags().BoolVar(&r.Erase, "erase", false, "erase the second site even if the list is incomplete, or if it is the standby already")
	return cmd
}

// saveList returns once the file is on the disk, where it appears only when it is whole. It never replaces one, which may be the only record of an earlier loss.
func saveList(name string, write func(io.Writer) error) error {
	if name == "" {
		return errors.New("give --lost a new file for the list of lost writes")
	}
	if _, err := os.Lstat(name); err == nil {
		return fmt.Errorf("%s exists; give --lost a new file", name)
	}
	return wal.WriteFile(wal.OS{}, name, "", write)
}

func standbyStop() *cobra.Command {
	var isGone bool
	cmd := &cobra.Command{
		Use:   "stop PRIMARY_URL",
		Short: "Have a primary do without its standby",
		Long: `Ends the pair, and turns standby-lag off. The standby stays closed, and is fenced once it hears of this.
If it is promoted before it hears, it fences this site instead. So if it cannot be reached, this needs --standby-is-gone.`,
		Args: needs(1, 1),
		RunE: onSites(func(ctx context.Context, at ...*sites.Site) error {
			if err := sites.Stop(ctx, at[0], isGone); err != nil {
				return err
			}
			fmt.Println("The cluster has no standby.")
			return nil
		}),
	}
	// This is the operator's word. It is off because the other site may serve; give it once that is known not to. See journal/breaking-the-standby.md.
	cmd.Flags().BoolVar(&isGone, "standby-is-gone", false, "your word that the other site has not been promoted in place of this one")
	return cmd
}

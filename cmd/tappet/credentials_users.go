package main

import (
	"errors"
	"fmt"
	"net/url"
	"os"

	"github.com/spf13/cobra"

	"github.com/harrowgate/tappet/internal/net/clusterid"
	"github.com/harrowgate/tappet/internal/net/security"
)

// A grant is what the flags of 'tappet credentials user' ask for.
type grant struct {
	keys, channels []string
	patience       string
	keepPassword   bool
}

// rights keeps what the flags leave out, so that to change a password or a role never lifts a limit.
func (g grant) rights(role string, before security.Rights) (security.Rights, error) {
	rights, err := security.ParseRole(role)
	if err != nil {
		return rights, err
	}
	if rights.Patience = before.Patience; g.patience != "" {
		if rights.Patience, err = security.ParsePatience(g.patience); err != nil {
			return rights, err
		}
	}
	switch {
	case len(g.keys)+len(g.channels) > 0:
		err = rights.Limit(g.keys, g.channels)
	case !rights.TakesLimits():
	case before.TakesLimits():
		rights.Limits = before.Limits
	default: // Any limits from an earlier role are gone.
		err = fmt.Errorf("this user is %s, and so has no limits to keep; give --keys and --channels, with '*' for all", before.RoleName())
	}
	return rights, err
}

func userCommand() *cobra.Command {
	var g grant
	cmd := &cobra.Command{
		Use:   "user DIR NAME read-only|read-write|admin|monitor|backup",
		Short: "Add a user, or give one a new role, limits and password",
		Long: `Adds a user, or gives one a new role and password. To remove one, delete its line from node/users.

With --keys or --channels, the user has only the keys and channels that fit those patterns, which are Valkey's.
Without either, a user keeps the limits that it had. To lift them, give --keys '*' --channels '*'.
An admin, a monitor or a backup user has none to keep, so give the flags when you make it read-only or read-write.`,
		Example: "  tappet credentials user secrets crm read-write --keys 'crm:*' --keys '{crm}:*' --channels 'crm:*'",
		Args:    needs(3, 3),
		RunE: func(_ *cobra.Command, args []string) error {
			set, name := security.Set(args[0]), args[1]
			var rights security.Rights
			err := set.Revise(name, g.keepPassword, func(before security.Rights) (_ security.Rights, err error) {
				if rights, err = g.rights(args[2], before); err != nil {
					err = exitError{2, err}
				}
				return rights, err
			})
			if err == nil {
				fmt.Printf("The user %s is now: %s\nThe login is in %s.\n", name, rights, set.LoginDir(name))
			}
			return tellToCopy(set, err)
		},
	}
	flags := cmd.Flags()
	flags.StringArrayVar(&g.keys, "keys", nil, "a pattern of the keys that the user may use; repeat the flag for more")
	flags.StringArrayVar(&g.channels, "channels", nil, "a pattern of the channels that the user may use; repeat the flag for more")
	flags.StringVar(&g.patience, "patience", "", "how long a proxy or a plain address keeps trying the user's requests: 200ms to 25s, unlimited or default")
	flags.BoolVar(&g.keepPassword, "keep-password", false, "change only the rights of a user who exists")
	return cmd
}

func passwordCommand() *cobra.Command {
	var dropOld bool
	cmd := &cobra.Command{
		Use:   "password DIR NAME",
		Short: "Give a user a second password, so that programs can change over with no gap",
		Long: `Puts a new password into the user's login. Nodes go on taking the old one too.
Once every program has the new login, run this again with --drop-old.`,
		Args: needs(2, 2),
		RunE: func(_ *cobra.Command, args []string) error {
			set, name := security.Set(args[0]), args[1]
			if dropOld {
				return tellToCopy(set, set.DropOldPassword(name))
			}
			if err := tellToCopy(set, set.AddPassword(name)); err != nil {
				return err
			}
			fmt.Printf("Then give your programs the new login in %s, and run this again with --drop-old.\n", set.LoginDir(name))
			return nil
		},
	}
	cmd.Flags().BoolVar(&dropOld, "drop-old", false, "end the older of the user's two passwords, and close the connections that used it")
	return cmd
}

func urlCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "url --login DIR URL",
		Short: "Print a login's whole URL, with its secret",
		Long: `Prints the cluster's URL with the login's user and secret in it, for a Redis client. It connects to nothing.
Give the URL that 'tappet init' printed, with the address that the client is to use.`,
		Example: "  tappet credentials url --login secrets/logins/crm rediss://app:tappet-ID@a1.db.example.com:7001",
		Args:    needs(1, 1),
		RunE: func(_ *cobra.Command, args []string) error {
			id, secret := clusterid.Split(login.Password)
			switch {
			case secret == "":
				return exitError{2, errors.New("give --login the user's directory, such as secrets/logins/app")}
			case id == "":
				return exitError{2, errors.New("give the URL that 'tappet init' printed, since it names the cluster")}
			}
			fmt.Println(&url.URL{Scheme: "rediss", User: url.UserPassword(login.Username, login.Password), Host: args[0]})
			fmt.Fprintln(os.Stderr, "The client must also trust the login's ca.crt. For a proxy that has no --certificate, write redis:// instead.")
			return nil
		},
	}
}

package main

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/harrowgate/tappet/internal/net/security"
	"github.com/harrowgate/tappet/internal/ops/admin"
	"github.com/harrowgate/tappet/internal/ops/place"
	"github.com/harrowgate/tappet/internal/resp"
	"github.com/harrowgate/tappet/internal/typed"
)

// login is how any command gets into a cluster. Its secret is best taken from files, because
// every user of a machine can read a process's arguments.
var login security.Client

func init() {
	root.Long = root.Short + ".\n\nAny flag can also come from the environment: --witness-dir from TAPPET_WITNESS_DIR, and so on."
	// A login lets a command into a cluster that has credentials, so give it there. It is off because a cluster without them needs none;
	// there is no gain to measure. See journal/security.md.
	loginDir := root.PersistentFlags().String("login", "", "directory of a user's login, to reach a cluster that has credentials")
	root.PersistentPreRunE = func(cmd *cobra.Command, args []string) error {
		err := readEnvironment(cmd.Flags())
		if err == nil && *loginDir != "" {
			login, err = security.OpenClient(*loginDir)
		}
		if err == nil {
			err = readURLs(args)
		}
		if err != nil {
			return exitError{2, err}
		}
		return nil
	}
}

// readURLs replaces each URL among a command's arguments by its HOST:PORT, and moves the rest of it into the login.
// So every command takes a URL wherever it takes an address, and none can print a secret by mistake.
func readURLs(args []string) (err error) {
	for i := 0; i < len(args) && err == nil; i++ {
		if security.IsURL(args[i]) && !place.IsS3(args[i]) {
			var addrs []string
			addrs, err = login.UseURLs(args[i])
			args[i] = strings.Join(addrs, ",")
		}
	}
	return err
}

// readAddresses is for arguments that are all addresses. Like --join, they may be joined by commas.
func readAddresses(args []string) ([]string, error) {
	var addrs addresses
	if err := addrs.Set(strings.Join(args, ",")); err != nil {
		return nil, exitError{2, err}
	}
	if len(addrs) == 0 && len(args) > 0 {
		return nil, exitError{2, errors.New("the address is empty")}
	}
	return addrs, nil
}

// operator is how a command reaches a cluster.
func operator() admin.Admin {
	return admin.Admin{Dialer: resp.Dialer(login), Progress: func(line string) { fmt.Fprintln(os.Stderr, line) }}
}

// needs checks the number of arguments; most is -1 for no limit.
func needs(least, most int) cobra.PositionalArgs {
	return func(cmd *cobra.Command, args []string) error {
		if len(args) < least || most >= 0 && len(args) > most {
			return exitError{2, errors.New("usage: " + cmd.UseLine())}
		}
		return nil
	}
}

// family returns a command that only holds others. Left to itself, cobra would take a misspelt one for a success.
func family(name, short string, members ...*cobra.Command) *cobra.Command {
	cmd := &cobra.Command{Use: name, Short: short, Args: cobra.NoArgs, RunE: func(cmd *cobra.Command, _ []string) error { return cmd.Help() }}
	cmd.AddCommand(members...)
	return cmd
}

// readEnvironment sets the flags that the command line left out.
func readEnvironment(flags *pflag.FlagSet) (err error) {
	flags.VisitAll(func(flag *pflag.Flag) {
		name := variableOf(flag)
		if value := os.Getenv(name); typed.Trim(value) != "" && !flag.Changed {
			if bad := flags.Set(flag.Name, value); bad != nil {
				err = errors.Join(err, fmt.Errorf("%s: %w", name, bad))
			}
		}
	})
	return err
}

// warnOfMisspeltVariables does not refuse them, as other programs may use the prefix too.
func warnOfMisspeltVariables(log *slog.Logger) {
	known := map[string]bool{}
	eachFlag(root, func(flag *pflag.Flag) { known[variableOf(flag)] = true })
	for _, setting := range os.Environ() {
		name, _, _ := strings.Cut(setting, "=")
		fromKubernetes := strings.Contains(name, "_SERVICE_") || strings.Contains(name, "_PORT")
		if strings.Contains(strings.ToUpper(name), "TAPPET_") && !known[name] && !fromKubernetes {
			log.Warn("ignored a variable that stands for no flag; see 'tappet serve --help'", "name", name)
		}
	}
}

func variableOf(flag *pflag.Flag) string {
	return "TAPPET_" + strings.ToUpper(strings.ReplaceAll(flag.Name, "-", "_"))
}

package main

import (
	"errors"
	"fmt"
	"math"
	"os"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/harrowgate/tappet/internal/security"
)

// login is how any command gets into a cluster. It comes from files, because
// every user of a machine can read a process's arguments.
var login security.Client

func init() {
	root.Long = root.Short + ".\n\nAny flag can also come from the environment: --witness-dir from TAPPET_WITNESS_DIR, and so on."
	loginDir := root.PersistentFlags().String("login", "", "directory of a user's login, to reach a cluster that has credentials")
	root.PersistentPreRunE = func(cmd *cobra.Command, _ []string) error {
		err := readEnvironment(cmd.Flags())
		if err == nil && *loginDir != "" {
			login, err = security.OpenClient(*loginDir)
		}
		if err != nil {
			return exitError{2, err}
		}
		return nil
	}
}

// readEnvironment sets the flags that the command line left out.
func readEnvironment(flags *pflag.FlagSet) (err error) {
	flags.VisitAll(func(flag *pflag.Flag) {
		name := "TAPPET_" + strings.ToUpper(strings.ReplaceAll(flag.Name, "-", "_"))
		if value := os.Getenv(name); value != "" && !flag.Changed {
			if bad := flags.Set(flag.Name, value); bad != nil {
				err = errors.Join(err, fmt.Errorf("%s: %w", name, bad))
			}
		}
	})
	return err
}

// size is a flag's number of bytes, which may have a unit.
type size int64

func (s *size) Type() string   { return "size" }
func (s *size) String() string { return fmt.Sprint(int64(*s)) }

func (s *size) Set(text string) error {
	n, err := humanize.ParseBytes(text)
	if err != nil || n > math.MaxInt64 {
		return errors.New("give a number of bytes, such as 1000000, 500MB or 2GiB")
	}
	*s = size(n)
	return nil
}

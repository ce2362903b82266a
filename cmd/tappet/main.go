// Command tappet runs, loads, attacks and checks a Tappet cluster.
package main

import (
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"regexp"
	"strconv"
	"strings"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/harrowgate/tappet/internal/ops/place"
)

// Each subcommand lives in the file of its name and adds itself to root.
var root = &cobra.Command{
	Use:           "tappet",
	Short:         "A replicated key-value store whose reads are never stale, and the checker that proves it",
	SilenceUsage:  true,
	SilenceErrors: true,
}

// exitError ends the process with a chosen status. A nil err prints nothing.
type exitError struct {
	status int
	err    error
}

func (e exitError) Error() string { return fmt.Sprint(e.err) }

func main() {
	root.SetFlagErrorFunc(func(cmd *cobra.Command, err error) error {
		return exitError{2, fmt.Errorf("%w; see '%s --help'", err, cmd.CommandPath())}
	})
	eachFlag(root, takeCare)
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop) // a second signal ends the process at once
	err := root.ExecuteContext(ctx)
	if err == nil {
		return
	}
	exit := exitError{1, err}
	errors.As(err, &exit)
	if exit.err != nil {
		fmt.Fprintln(os.Stderr, "tappet:", hidePasswords(exit.Error(), os.Args[1:])+adviceOnTLS(exit.Error()))
	}
	os.Exit(exit.status)
}

// adviceOnTLS names the usual cause of a handshake that failed. It goes by the text, since some errors pass through others only as that.
func adviceOnTLS(message string) string {
	switch {
	case login.TLS != nil && strings.Contains(message, "first record does not look like a TLS handshake"):
		return "\nIf that is a node without credentials, leave out --login, unset TAPPET_LOGIN, and begin its URL with redis://."
	case !strings.Contains(message, x509.UnknownAuthorityError{}.Error()):
		return ""
	case login.TLS == nil:
		return "" // It was some other server's, such as the source of an import.
	case login.TLS.RootCAs == nil:
		return "\n--login is missing: give it a user's directory, such as secrets/logins/admin, whose ca.crt is the cluster's authority."
	}
	return "\nIf that is a node's certificate, the ca.crt in the directory of --login is not that of its cluster."
}

// userinfo finds what comes before the host of a URL, even of one that is mistyped.
var userinfo = regexp.MustCompile(`:/*(.+@)`)

// hidePasswords is for an error that may quote the arguments, as those of the flags' parser do. It hides secret keys too.
func hidePasswords(message string, args []string) string {
	message = place.HideSecrets(message)
	for _, arg := range args {
		for _, part := range append([]string{arg}, strings.Split(arg, ",")...) {
			if found := userinfo.FindStringSubmatch(part); found != nil {
				quoted := strconv.Quote(found[1])
				message = strings.NewReplacer(found[1], "***@", quoted[1:len(quoted)-1], "***@").Replace(message)
			}
		}
	}
	return message
}

package main

import (
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"os"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/harrowgate/tappet/client"
	"github.com/harrowgate/tappet/internal/ops/importer"
)

func init() {
	var im importer.Import
	var access sourceAccess
	cmd := &cobra.Command{
		Use:   "import REDIS-URL URL",
		Short: "Copy a running Redis or Valkey into the cluster",
		Long: `Copies every key of a Redis or Valkey, single or cluster, with its expiry, and then reads both sides
again to compare them. It only reads the source. Each database goes to the one with its number, and a URL
that ends in /N copies only that one. It is safe to interrupt, and to run again.

Keys that the target already has are left as they are. The import is no snapshot, so for an exact
copy stop the source's writers first.

It lists each key that it could not copy, and the exit status is then 1.`,
		Example: "  tappet import --dry-run redis://old:6379 redis://app:tappet-ID@a1:7001",
		Args:    needs(2, 2),
		// The first URL is not the cluster's, so its password must stay out of the login.
		PersistentPreRunE: func(cmd *cobra.Command, args []string) error { return root.PersistentPreRunE(cmd, args[1:]) },
		RunE: func(cmd *cobra.Command, args []string) (err error) {
			if im.Source, err = access.open(args[0]); err != nil {
				return exitError{2, err}
			}
			if im.KeysPerSecond < 0 {
				return exitError{2, errors.New("--rate cannot be negative")}
			}
			im.Target, err = client.Dial(cmd.Context(), client.Options{Addrs: args[1:], TLS: login.TLS, Username: login.Username, Password: login.Password})
			if err != nil {
				return err
			}
			defer im.Target.Close()
			im.Progress = operator().Progress
			im.LeftOut = func(database int, key, why string) { fmt.Printf("db%d %.200q: %s\n", database, key, why) }
			result, err := im.Run(cmd.Context())
			if err != nil {
				return fmt.Errorf("the import is not complete, and can be run again: %w", err)
			}
			return tellResult(&im, result)
		},
	}
	flags := cmd.Flags()
	// These three are off so that an import does its work and destroys nothing. There is no gain to measure. See journal/import.md.
	flags.BoolVar(&im.DryRun, "dry-run", false, "write nothing, and list what cannot be copied")
	flags.BoolVar(&im.Replace, "replace", false, "overwrite the keys for which the target has another value")
	flags.BoolVar(&im.Prune, "prune", false, "delete the target's keys that the source lacks")
	flags.IntVar(&im.KeysPerSecond, "rate", 0, "keys a second at most, to spare a busy source or target")
	flags.StringVar(&access.password, "source-password", "", "the source's password; best given as TAPPET_SOURCE_PASSWORD")
	flags.StringVar(&access.authority, "source-ca", "", "PEM file with the authority of the source's certificate")
	flags.StringVar(&access.certificate, "source-certificate", "", "PEM file with a certificate and its key, if the source asks for one")
	root.AddCommand(cmd)
}

func tellResult(im *importer.Import, r importer.Result) error {
	for _, note := range r.Notes {
		fmt.Println(note)
	}
	switch others := humanize.Comma(r.Others); {
	case r.Others > 0 && im.Prune:
		fmt.Printf("--prune would delete %s keys of the target that the source lacks.\n", others)
	case r.Others > 0:
		fmt.Printf("The target also has %s keys that the source lacks, which stay.\n", others)
	}
	if im.DryRun {
		fmt.Printf("%s keys can be copied, and %s cannot. Nothing was written.\n", humanize.Comma(r.Equal), humanize.Comma(r.LeftOut))
	} else {
		fmt.Printf("%s keys are verified to be equal, and %s could not be copied. It took %s writes of a key.\n",
			humanize.Comma(r.Equal), humanize.Comma(r.LeftOut), humanize.Comma(r.Written))
	}
	if r.LeftOut > 0 {
		return exitError{status: 1}
	}
	return nil
}

// sourceAccess is what the flags add to the source's URL.
type sourceAccess struct{ password, authority, certificate string }

func (a sourceAccess) open(url string) (importer.Source, error) {
	s, err := importer.ParseSource(url)
	s.Password = cmp.Or(a.password, s.Password)
	switch {
	case err != nil || a.authority == "" && a.certificate == "":
		return s, err
	case s.TLS == nil:
		return s, errors.New("--source-ca and --source-certificate need a URL that begins with rediss://")
	}
	if a.authority != "" {
		text, err := os.ReadFile(a.authority)
		if s.TLS.RootCAs = x509.NewCertPool(); !s.TLS.RootCAs.AppendCertsFromPEM(text) {
			return s, cmp.Or(err, fmt.Errorf("%s holds no certificate", a.authority))
		}
	}
	if a.certificate != "" {
		s.TLS.Certificates = make([]tls.Certificate, 1)
		s.TLS.Certificates[0], err = tls.LoadX509KeyPair(a.certificate, a.certificate)
	}
	return s, err
}

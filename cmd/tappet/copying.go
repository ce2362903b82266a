package main

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/harrowgate/tappet/client"
	"github.com/harrowgate/tappet/internal/net/security"
	"github.com/harrowgate/tappet/internal/ops/importer"
)

// copyFlags are those that import and export share.
type copyFlags struct {
	importer.Copy
	into []string

	role                             string // This is what the Redis is: "source" or "target".
	password, authority, certificate string
}

type copier func(importer.Copy, context.Context) (importer.Result, error)

func (f *copyFlags) add(cmd *cobra.Command, role string) {
	f.role = role
	flags := cmd.Flags()
	// These three are off so that a copy does its work and destroys nothing. There is no gain to measure. See journal/import.md.
	flags.BoolVar(&f.DryRun, "dry-run", false, "write nothing, and list what cannot be copied")
	flags.BoolVar(&f.Replace, "replace", false, "overwrite the keys for which the target has another value")
	flags.BoolVar(&f.Prune, "prune", false, "delete the target's keys that the source lacks")
	flags.IntVar(&f.KeysPerSecond, "rate", 0, "keys a second at most, to spare a busy source or target")
	flags.StringArrayVar(&f.into, "into", nil, "put a database or a prefix into another database, as in 0=1, 'bull:*=1' or '2/bull:*=1'; may be repeated")
	flags.StringVar(&f.password, role+"-password", "", "the "+role+"'s password; best given as TAPPET_"+strings.ToUpper(role)+"_PASSWORD")
	flags.StringVar(&f.authority, role+"-ca", "", "PEM file with the authority of the "+role+"'s certificate")
	flags.StringVar(&f.certificate, role+"-certificate", "", "PEM file with a certificate and its key, if the "+role+" asks for one")
}

// read checks the flags, and returns the Redis that they and its URL describe.
func (f *copyFlags) read(url string) (importer.Redis, error) {
	s, err := importer.ParseRedis(url, f.password)
	if err != nil {
		return s, err
	}
	f.Database = s.Database
	f.Moves, err = importer.ParseMoves(f.into, *cmp.Or(s.Database, new(0)))
	switch {
	case f.KeysPerSecond < 0:
		return s, errors.New("--rate cannot be negative")
	case err != nil || f.authority == "" && f.certificate == "":
		return s, err
	case s.TLS == nil:
		return s, fmt.Errorf("--%s-ca and --%[1]s-certificate need a URL that begins with rediss://", f.role)
	}
	if f.authority != "" {
		if s.TLS.RootCAs, err = security.ReadAuthority(f.authority); err != nil {
			return s, err
		}
	}
	if f.certificate != "" {
		s.TLS.Certificates = make([]tls.Certificate, 1)
		s.TLS.Certificates[0], err = security.ReadIdentity(f.certificate)
	}
	return s, err
}

// run copies between the sides, of which the cluster at addr is one, and prints the result.
func (f *copyFlags) run(cmd *cobra.Command, addr string, run copier, sides func(cluster importer.Side) (source, target importer.Side)) error {
	cluster, err := client.Dial(cmd.Context(), client.Options{Addrs: []string{addr}, TLS: login.TLS, Username: login.Username, Password: login.Password})
	if err != nil {
		return err
	}
	defer cluster.Close()
	var notes []string
	if f.role == "target" {
		if notes, err = checkReader(cmd.Context(), cluster); err != nil {
			return err
		}
	}
	f.Source, f.Target = sides(importer.Tappet{Client: cluster})
	f.Progress = operator().Progress
	f.LeftOut = func(database int, key, why string) { fmt.Printf("db%d %.200q: %s\n", database, key, why) }
	r, err := run(f.Copy, cmd.Context())
	if err != nil {
		return fmt.Errorf("the %s is not complete, and can be run again: %w", cmd.Name(), err)
	}
	for _, note := range append(r.Notes, notes...) {
		fmt.Println(note)
	}
	switch others := humanize.Comma(r.Others); {
	case r.Others > 0 && f.Prune:
		fmt.Printf("--prune would delete %s keys of the target that the source lacks.\n", others)
	case r.Others > 0:
		fmt.Printf("The target also has %s keys that the source lacks, which stay.\n", others)
	}
	if f.DryRun {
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

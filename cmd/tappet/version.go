package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/harrowgate/tappet/internal/base/release"
	"github.com/harrowgate/tappet/internal/format"
)

func init() {
	root.AddCommand(&cobra.Command{
		Use:   "version",
		Short: "Print this build's release and commit, and the format levels that it speaks",
		Args:  cobra.NoArgs,
		Run: func(*cobra.Command, []string) {
			fmt.Printf("tappet %s\ncommit %s\n%v\n", release.Version(), release.Commit(), format.Spoken)
		},
	})
}

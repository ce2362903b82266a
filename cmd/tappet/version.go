package main

import (
	"fmt"
	"runtime/debug"

	"github.com/spf13/cobra"

	"github.com/harrowgate/tappet/internal/format"
)

func init() {
	root.AddCommand(&cobra.Command{
		Use:   "version",
		Short: "Print this build's release and commit, and the format levels that it speaks",
		Args:  cobra.NoArgs,
		Run: func(*cobra.Command, []string) {
			build, _ := debug.ReadBuildInfo() // every build of a module has it
			commit := "unknown"
			for _, setting := range build.Settings {
				if setting.Key == "vcs.revision" {
					commit = setting.Value
				}
			}
			fmt.Printf("tappet %s\ncommit %s\n%v\n", build.Main.Version, commit, format.Spoken)
		},
	})
}

package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/harrowgate/tappet/internal/net/security"
)

func init() {
	create := &cobra.Command{
		Use:   "new DIR HOST...",
		Short: "Make the certificates and users for a new cluster",
		Long: `Makes an authority, a certificate for the nodes, and three users with random passwords.
The hosts are the names or addresses that nodes advertise; '*.db.example.com' covers many.`,
		Args: needs(2, -1),
		RunE: func(_ *cobra.Command, args []string) error {
			set := security.Set(args[0])
			if err := set.Create(args[1:]...); err != nil {
				return err
			}
			fmt.Printf("%s\n\tcopy to every node, for 'tappet serve --credentials'\n", set.NodeDir())
			fmt.Printf("%s\n\tfor 'tappet init --login', and all other administration\n", set.LoginDir("admin"))
			fmt.Printf("%s\n\tfor programs that read and write\n", set.LoginDir("app"))
			fmt.Printf("%s\n\tfor programs that only read\n", set.LoginDir("reader"))
			fmt.Printf("Keep the rest of %s off the nodes: it is needed only to renew.\n", set)
			return nil
		},
	}
	renew := &cobra.Command{
		Use:   "renew DIR [HOST...]",
		Short: "Give the nodes a new certificate, for two years and any further hosts",
		Args:  needs(1, -1),
		RunE: func(_ *cobra.Command, args []string) error {
			set := security.Set(args[0])
			return tellToCopy(set, set.Renew(args[1:]...))
		},
	}
	root.AddCommand(family("credentials", "Make and renew a cluster's certificates and users", create, renew, userCommand(), passwordCommand(), urlCommand()))
}

func tellToCopy(set security.Set, err error) error {
	if err == nil {
		fmt.Printf("Copy %s to every node. They take it up within a second, without a restart.\n", set.NodeDir())
	}
	return err
}

package main

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/harrowgate/tappet/internal/ops/place"
)

func init() {
	root.AddCommand(&cobra.Command{
		Use:   "keygen FILE",
		Short: "Make a key for encrypting backups and the archive",
		Long: `Writes a new age secret key into FILE, which must not exist, and prints its public key.
Only a restore needs the file, and nothing that was encrypted can be restored without it.`,
		Args: needs(1, 1),
		RunE: func(cmd *cobra.Command, args []string) error {
			secret, public, err := place.NewKeys()
			if err = errors.Join(err, checkPath(args[0])); err != nil {
				return err
			}
			dir, name := filepath.Split(args[0])
			err = place.Directory(filepath.Clean(dir)).Create(cmd.Context(), name, fmt.Appendf(nil, "# public key: %s\n%s\n", public, secret))
			if errors.Is(err, fs.ErrExist) {
				return fmt.Errorf("%s exists, and may be the only key to some backup; name a new file", args[0])
			} else if err == nil {
				fmt.Println(public)
			}
			return err
		},
	})
}

// addSealFlag adds --encrypt-to to a command that writes a backup.
func addSealFlag(cmd *cobra.Command, sealTo **place.PublicKey) {
	// This makes a backup several times smaller, and unreadable without the secret key. It is off because release 1.1 cannot read
	// such a backup, and a lost key loses it. Turn it on for any backup that leaves the machine. See journal/restoring.md.
	cmd.Flags().Func("encrypt-to", "compress the backup, and encrypt it to this age public `key`; with 'none', only compress it", func(text string) error {
		key, err := place.ParsePublicKey(text)
		*sealTo = &key
		return err
	})
}

// addKeyFileFlag adds --key-file to a command that reads a backup or an archive.
func addKeyFileFlag(cmd *cobra.Command, keys *place.SecretKeys) {
	cmd.Flags().Func("key-file", "the `file` with the age secret key, if the data is encrypted", func(path string) (err error) {
		*keys, err = place.ReadSecretKeys(path)
		return err
	})
}

package disk

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestAWitnessDirectoryMustBeSafelyTheNodesOwn(t *testing.T) {
	const nobody, note = 65534, "run/witness/0123456789abcdef"
	for name, tc := range map[string]struct {
		change  func() error
		refusal string
	}{
		"as it was made":        {func() error { return os.WriteFile(note, nil, 0o600) }, ""},
		"missing":               {func() error { return os.RemoveAll("run") }, ""},
		"readable by all":       {func() error { return os.Chmod("run/witness", 0o755) }, ""},
		"in a sticky directory": {func() error { return os.Chmod("run", 0o777|os.ModeSticky) }, ""},
		"out of others' reach":  {func() error { return errors.Join(os.Chmod(".", 0o700), os.Chmod("run", 0o777)) }, ""},
		"behind a link":         {func() error { return errors.Join(os.Rename("run", "real"), os.Symlink("real", "run")) }, ""},
		"writable by all":       {func() error { return os.Chmod("run/witness", 0o777|os.ModeSticky) }, "other users can write to it"},
		"writable by its group": {func() error { return os.Chmod("run/witness", 0o770) }, "other users can write to it"},
		"not writable":          {func() error { return os.Chmod("run/witness", 0o500) }, "its owner cannot write"},
		"replaceable":           {func() error { return os.Chmod("run", 0o777) }, "other users can write to /"},
		"a file":                {func() error { return errors.Join(os.RemoveAll("run"), os.WriteFile("run", nil, 0o600)) }, "not a directory"},
		"a loop":                {func() error { return errors.Join(os.RemoveAll("run"), os.Symlink("run", "run")) }, "not a directory"},
		"with a link":           {func() error { return os.Symlink("/victim", note) }, "is a link"},
		"with a hard link":      {func() error { return errors.Join(os.WriteFile("victim", nil, 0o600), os.Link("victim", note)) }, "is a link"},
		"another user's":        {func() error { return os.Chown("run/witness", nobody, nobody) }, "belongs to user 65534"},
		"in another user's":     {func() error { return os.Chown("run", nobody, nobody) }, "belongs to user 65534"},
		"with another's note":   {func() error { return errors.Join(os.WriteFile(note, nil, 0o600), os.Chown(note, nobody, nobody)) }, "another user's"},
		"behind another's link": {func() error {
			return errors.Join(os.Rename("run", "real"), os.Symlink("real", "run"), os.Lchown("run", nobody, nobody))
		}, "belongs to user 65534"},
		"linked to an open path": {func() error {
			return errors.Join(os.Rename("run", "real"), os.Symlink("real", "run"), os.Chmod("real", 0o777))
		}, "other users can write to /"},
	} {
		t.Run(name, func(t *testing.T) {
			top, err := os.MkdirTemp("/tmp", "witness") // t.TempDir is out of others' reach
			if err != nil {
				t.Fatal(err)
			}
			defer os.RemoveAll(top)
			t.Chdir(top)
			if err := errors.Join(os.Chmod(top, 0o755), os.MkdirAll("run/witness", 0o700), tc.change()); err != nil && strings.Contains(name, "another") {
				return // only root can give a file away
			} else if err != nil {
				t.Fatal(err)
			}
			path, err := MakeWitnessDir("run/witness")
			if tc.refusal == "" && (err != nil || os.WriteFile(filepath.Join(path, "note"), nil, 0o600) != nil) {
				t.Errorf("got %q, %v", path, err)
			}
			if tc.refusal != "" && (err == nil || !strings.Contains(err.Error(), tc.refusal) || !strings.Contains(err.Error(), "give --witness-dir")) {
				t.Errorf("got %v, not %q", err, tc.refusal)
			}
		})
	}
}

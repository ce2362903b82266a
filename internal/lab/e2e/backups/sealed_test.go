package backups

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/e2e"
	"github.com/harrowgate/tappet/internal/ops/place"
	"github.com/harrowgate/tappet/internal/ops/place/placetest"
)

func TestAnEncryptedBackupGoesToS3AndComesBack(t *testing.T) {
	service := placetest.StartS3(t)
	for _, variable := range service.Environment() {
		name, value, _ := strings.Cut(variable, "=")
		t.Setenv(name, value)
	}
	const bucket, value = "s3://" + placetest.Bucket + "/monday", "sold to ann"
	plain, _ := backupOfHolds(t, restoredSeats, value)
	old, fresh := e2e.StartCluster(t, lab.Config{Nodes: 1, Groups: 4}), e2e.StartCluster(t, lab.Config{Nodes: 1, Groups: 3})
	tappet := func(args ...string) string {
		t.Helper()
		out, err := old.Tappet(t.Context(), args...)
		e2e.NoError(t, err)
		return strings.TrimSpace(string(out))
	}
	tappet("restore", old.Nodes[0].Addr, plain)
	secret := filepath.Join(t.TempDir(), "secret.key")
	public := tappet("keygen", secret)
	e2e.Refuses(t, old, "exists", "keygen", secret)

	e2e.Refuses(t, old, "needs --encrypt-to", "backup", old.Nodes[0].Addr, bucket)
	tappet("backup", "--encrypt-to", public, old.Nodes[0].Addr, bucket)
	e2e.Refuses(t, old, "not empty", "backup", "--encrypt-to", public, old.Nodes[0].Addr, bucket)

	_, otherSecret := placetest.NewKeys(t)
	e2e.Refuses(t, fresh, "it is encrypted; give", "restore", fresh.Nodes[0].Addr, bucket)
	e2e.Refuses(t, fresh, "another key", "restore", "--key-file", otherSecret, fresh.Nodes[0].Addr, bucket)
	// B3049. Status 1 would call a whole backup damaged.
	e2e.Refuses(t, fresh, "exit status 2", "restore", "--verify", bucket)
	e2e.Refuses(t, fresh, "exit status 2", "restore", "--verify", "s3://no-such-bucket/monday")
	stored := service.Open(t, "monday")
	sound, err := place.Read(t.Context(), stored, "group-0002")
	e2e.NoError(t, err)
	e2e.NoError(t, stored.Put(t.Context(), "group-0002", bytes.NewReader(sound[:len(sound)-1])))
	e2e.Refuses(t, fresh, "does not match its checksum", "restore", "--key-file", secret, fresh.Nodes[0].Addr, bucket)
	e2e.NoError(t, stored.Put(t.Context(), "group-0002", bytes.NewReader(sound)))
	tappet("restore", "--key-file", secret, fresh.Nodes[0].Addr, bucket)
	requireSeats(t, fresh, value, nil)

	compressed := t.TempDir()
	tappet("backup", "--encrypt-to", "none", fresh.Nodes[0].Addr, compressed)
	if out := tappet("restore", "--verify", compressed); !strings.HasPrefix(out, "Verified 400 keys") {
		t.Error(out)
	}
	if file, err := os.ReadFile(filepath.Join(compressed, "group-0001")); err != nil || bytes.Count(file, []byte(value)) > 10 {
		t.Errorf("the file is not compressed: %v", err)
	}
}

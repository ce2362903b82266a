package backup

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

// B1702.
func TestABackupGoesOnlyToWhatIsMeantAsALocalDirectory(t *testing.T) {
	for place, refusal := range map[string]string{
		"-": "standard output", "ann@vault:/nightly": "another machine", "vault:nightly": "another machine", "vault:": "another machine", "vault1:2027/01": "another machine",
		"gs://bucket/nightly": "another machine", "s3://bucket/nightly": "needs --encrypt-to", "[::1]:/nightly": "another machine", `C:\backups`: "another machine", `\\vault\backups`: "another machine",
		"nightly": "", "2027-01-09T22:40:53+00:00": "", "nightly@02:00": "", "./vault:nightly": "", "./-": "", "backups/vault:1": "",
	} {
		t.Chdir(t.TempDir())
		err := Write(t.Context(), At(place), &Manifest{Cluster: "c", Groups: 1}, func(*Writer) error { return nil })
		made, _ := os.ReadDir(".")
		if refusal == "" && err != nil || refusal != "" && (err == nil || !strings.Contains(err.Error(), refusal) || len(made) > 0) {
			t.Errorf("%q gives %v, and makes %v", place, err, made)
		}
	}
}

// B1704.
func TestChecksumsAreReadAsToolsAndEditorsSaveThem(t *testing.T) {
	dir := smallBackup(t, format)
	path := filepath.Join(dir, sumsName)
	own, _ := os.ReadFile(path)
	original, _ := At(dir).Open(t.Context())
	line, other := regexp.MustCompile(`(\w+)  (.+)`), strings.Repeat("0", 64)
	each := func(form string) string { return line.ReplaceAllString(string(own), form) }
	for saved, refusal := range map[string]string{
		"\ufeff" + string(own): "", each("$1 *$2"): "", each("$1  ./$2\r"): "", each("$1 /mnt/nightly/$2"): "",
		each("SHA256 ($2) = $1"): "", each("SHA2-256($2)= $1"): "", "# nightly\n" + string(own) + other + "  SHA256SUMS": "",
		regexp.MustCompile(`\w{64}`).ReplaceAllStringFunc(string(own), strings.ToUpper): "",
		"\xff\xfe" + strings.Join(strings.Split(string(own), ""), "\x00") + "\x00":      "",
		each("$2"): "line 1 of", string(own) + other + "  group-0001": "two different checksums",
	} {
		if err := os.WriteFile(path, []byte(saved), 0o600); err != nil {
			t.Fatal(err)
		}
		_, err := Verify(t.Context(), At(dir), nil)
		if refusal == "" && err != nil || refusal != "" && (err == nil || !strings.Contains(err.Error(), refusal)) {
			t.Errorf("%q gives %v", saved, err)
		} else if a, _ := At(dir).Open(t.Context()); err == nil && a.ID != original.ID {
			t.Errorf("%q makes it another backup, so a restore could not go on from it", saved)
		}
	}
}

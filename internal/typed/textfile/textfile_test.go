package textfile

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// B1704.
func TestAFileIsReadAsMeantOrRefusedWithTheCause(t *testing.T) {
	path := filepath.Join(t.TempDir(), "file")
	for saved, readable := range map[string]bool{
		"é\nb\n": true, "é\r\nb\r\n": true, "é\rb\r": true, "\ufeffé\n\ufeffb\n": true,
		"\xff\xfe\xe9\x00\r\x00\n\x00b\x00\n\x00": true, "\xfe\xff\x00\xe9\x00\n\x00b\x00\n": true,
		"\xe9\x00\n\x00b\x00\n\x00": false,
	} {
		if err := os.WriteFile(path, []byte(saved), 0o600); err != nil {
			t.Fatal(err)
		}
		text, err := Read(path)
		if readable && string(text) != "é\nb\n" || !readable && (err == nil || !strings.Contains(err.Error(), "UTF-16")) {
			t.Errorf("%q gives %q, %v", saved, text, err)
		}
	}
}

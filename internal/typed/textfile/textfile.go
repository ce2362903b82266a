// Package textfile reads the small text files that users give us, however their editors and shells have saved them.
package textfile

import (
	"bytes"
	"fmt"
	"os"
	"strings"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// Files that were joined may have several byte order marks.
var plain = strings.NewReplacer("\ufeff", "", "\r\n", "\n", "\r", "\n")

// Read returns the file's text in UTF-8, with no byte order mark, and with lines that end in "\n".
func Read(path string) ([]byte, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	return Decode(path, text)
}

// Decode is Read for a file whose bytes the caller has.
func Decode(path string, stored []byte) ([]byte, error) {
	text, _, err := transform.Bytes(unicode.BOMOverride(transform.Nop), stored)
	if err != nil || bytes.IndexByte(text, 0) >= 0 {
		return nil, fmt.Errorf("%s is binary, or is UTF-16 with no byte order mark; save it as text in UTF-8", path)
	}
	return []byte(plain.Replace(string(text))), nil
}

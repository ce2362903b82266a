// Package script runs Redis's Lua scripts. It knows nothing of the store: a script's commands go to a [Host],
// and their replies and the script's own are RESP.
//
// Nothing outside this package and those below it knows which Lua engine is used.
package script

import (
	"crypto/sha1"
	"encoding/hex"
	"errors"
	"fmt"
	"strings"

	"github.com/harrowgate/tappet/internal/script/sandbox"
)

// A SHA names a script by the SHA-1 of its source.
type SHA [sha1.Size]byte

// Sum returns the name of a script.
func Sum(source []byte) SHA { return sha1.Sum(source) }

// ParseSHA reads 40 hexadecimal digits, in either case.
func ParseSHA(text []byte) (sha SHA, ok bool) {
	if len(text) != hex.EncodedLen(len(sha)) {
		return sha, false
	}
	_, err := hex.Decode(sha[:], text)
	return sha, err == nil
}

func (sha SHA) String() string { return hex.EncodeToString(sha[:]) }

// A Script is the result of compiling some source. It never changes, so goroutines may share it.
type Script struct {
	SHA    SHA
	Source string
	// Err says why the source did not compile, in the words of a reply. Running the script then gives that error.
	Err error
	// ReadOnly means that the first line is "#!lua flags=no-writes". It is for the Host to enforce.
	ReadOnly bool

	program *sandbox.Program
}

// Compile can take a tenth of a second, so it is not for a node's loop.
func Compile(source []byte) *Script {
	s := &Script{SHA: Sum(source), Source: string(source)}
	body, err := s.readFlags()
	if err != nil {
		return &Script{SHA: s.SHA, Err: errors.New(shorten(err.Error()))}
	}
	if s.program, err = sandbox.Compile(body); err != nil {
		return &Script{SHA: s.SHA, Err: errors.New(shorten("ERR Error compiling script (new function): " + err.Error()))}
	}
	return s
}

// readFlags returns the source without its "#!" line, but with the same line numbers.
func (s *Script) readFlags() (body string, err error) {
	if !strings.HasPrefix(s.Source, "#!") {
		return s.Source, nil
	}
	line, _, ended := strings.Cut(s.Source, "\n")
	words := strings.Fields(line)
	if !ended {
		return "", errors.New("ERR Invalid script shebang")
	} else if !strings.EqualFold(words[0], "#!lua") {
		return "", fmt.Errorf("ERR Could not find scripting engine '%s'", words[0][2:])
	}
	for _, option := range words[1:] {
		flags, ok := strings.CutPrefix(option, "flags=")
		if !ok {
			return "", errors.New("ERR Unknown lua shebang option: " + option)
		}
		for flag := range strings.SplitSeq(flags, ",") {
			switch flag {
			case "no-writes":
				s.ReadOnly = true
			case "", "allow-oom", "allow-stale", "allow-cross-slot-keys", "no-cluster":
				// These tell Redis what a script might do, because it cannot undo one. We go by what the script did.
			default:
				return "", errors.New("ERR Unexpected flag in script shebang: " + flag)
			}
		}
	}
	return s.Source[len(line):], nil
}

// HeldBytes estimates the memory that the script takes. Compiled code is a few times the size of its source.
func (s *Script) HeldBytes() int { return 1<<10 + 8*len(s.Source) }

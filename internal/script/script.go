// Package script runs Redis's Lua scripts. All that a script can reach of the store is a [command.Eval].
//
// Nothing outside this package and those below it knows which Lua engine is used.
package script

import (
	"crypto/sha1"
	"encoding/hex"
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"time"

	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/script/sandbox"
)

// A SHA names a script. It is the SHA-1 of the source, in lower-case hexadecimal.
type SHA [2 * sha1.Size]byte

// Sum returns the name of a script.
func Sum(source []byte) (sha SHA) {
	sum := sha1.Sum(source)
	hex.Encode(sha[:], sum[:])
	return sha
}

// A Script is a [command.Script] in Lua. It never changes, so goroutines may share it.
type Script struct {
	sha, source string
	readOnly    bool // The first line is "#!lua flags=no-writes".
	program     *sandbox.Program
	log         *slog.Logger
}

// Compile can take a tenth of a second, so it is not for a node's loop. Its error is in the words of a reply.
// The log is where redis.log will write.
func Compile(source string, log *slog.Logger) (*Script, error) {
	sha := Sum([]byte(source))
	s := &Script{sha: string(sha[:]), source: source, log: log}
	body, err := s.readFlags()
	if err != nil {
		return nil, errors.New(shorten(err.Error()))
	}
	s.program, err = sandbox.Compile(body)
	if err != nil {
		return nil, errors.New(shorten("ERR Error compiling script (new function): " + err.Error()))
	}
	return s, nil
}

func (s *Script) SHA() string    { return s.sha }
func (s *Script) Source() string { return s.source }

// Run returns an error if the script raises one or passes a limit. An error that it merely returns is an ordinary reply.
func (s *Script) Run(e *command.Eval, allowed time.Duration) (took time.Duration, err error) {
	if allowed <= 0 {
		return 0, sandbox.ErrTime
	}
	e.ReadOnly = e.ReadOnly || s.readOnly
	return takeVM().run(s, e, allowed)
}

// readFlags returns the source without its "#!" line, but with the same line numbers.
func (s *Script) readFlags() (body string, err error) {
	if !strings.HasPrefix(s.source, "#!") {
		return s.source, nil
	}
	line, _, ended := strings.Cut(s.source, "\n")
	words := strings.Fields(line)
	if !ended {
		return "", errors.New("ERR Invalid script shebang")
	}
	if !strings.EqualFold(words[0], "#!lua") {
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
				s.readOnly = true
			case "", "allow-oom", "allow-stale", "allow-cross-slot-keys", "no-cluster":
				// These tell Redis what a script might do, because it cannot undo one. We go by what the script did.
			default:
				return "", errors.New("ERR Unexpected flag in script shebang: " + flag)
			}
		}
	}
	return s.source[len(line):], nil
}

// HeldBytes estimates the memory that the script takes. Compiled code is a few times the size of its source.
func (s *Script) HeldBytes() int { return 1<<10 + 8*len(s.source) }

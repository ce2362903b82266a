// Package script runs Redis's Lua scripts. All that a script can reach of the store is a [command.Eval].
package script

import (
	"crypto/sha1"
	"encoding/hex"
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/script/lua"
)

// sourceBytesMax bounds the time that a script takes to compile, which cannot be interrupted.
const sourceBytesMax = 128 << 10

var errSourceSize = errors.New("ERR the script is too large, as the limit is 128 KiB")

// A SHA names a script. It is the SHA-1 of the source, in lower-case hexadecimal.
type SHA [2 * sha1.Size]byte

// Sum returns the name of a script.
func Sum(source []byte) (sha SHA) {
	sum := sha1.Sum(source)
	hex.Encode(sha[:], sum[:])
	return sha
}

// A Script is a [command.Script] in Lua. Goroutines may share it.
type Script struct {
	sha, source string
	log         *slog.Logger
	lastTook    [2]atomic.Int64

	keepsToItsKeys func() bool
	isFunction     bool
	function       string // This is its name, in lower case.

	compiling sync.Once
	compiled  atomic.Bool // The rest is set before this, and never changes.
	program   *lua.Program
	readOnly  bool // The first line is "#!lua flags=no-writes".
	err       error
}

// New returns a script that has yet to be compiled. The log is where redis.log will write.
func New(source []byte, log *slog.Logger) *Script {
	sha := Sum(source)
	s := named(string(sha[:]), log)
	s.source = string(source)
	s.keepsToItsKeys = sync.OnceValue(func() bool { return keepsToItsKeys(s.source) })
	return s
}

// NewFunction returns a script that stands for whichever function has the name when it runs.
func NewFunction(name string, log *slog.Logger) *Script {
	s := named(command.FunctionPrefix+name, log)
	s.isFunction, s.function, s.keepsToItsKeys = true, strings.ToLower(name), func() bool { return false }
	s.compiling.Do(func() { s.compiled.Store(true) })
	return s
}

func named(sha string, log *slog.Logger) *Script {
	s := &Script{sha: sha, log: log}
	for range len(s.lastTook) {
		s.note(10 * time.Millisecond) // It counts as slow until it has run, or a flood of different ones would never have to rest.
	}
	return s
}

func (s *Script) SHA() string    { return s.sha }
func (s *Script) Source() string { return s.source }
func (s *Script) Compiled() bool { return s.compiled.Load() }

func (s *Script) UsualTime() time.Duration {
	return time.Duration(min(s.lastTook[0].Load(), s.lastTook[1].Load()))
}

func (s *Script) note(took time.Duration) { s.lastTook[1].Store(s.lastTook[0].Swap(int64(took))) }

// Compile can take some tens of milliseconds the first time. Its error is in the words of a reply.
func (s *Script) Compile() error {
	s.compiling.Do(func() {
		if err := s.compile(); err != nil {
			s.err = errors.New(shorten(err.Error()))
		}
		s.compiled.Store(true)
	})
	return s.err
}

func (s *Script) compile() error {
	if len(s.source) > sourceBytesMax {
		return errSourceSize
	}
	body, err := s.readFlags()
	if err != nil {
		return err
	}
	s.program, err = lua.Compile(body, environment())
	if err != nil {
		return fmt.Errorf("ERR Error compiling script (new function): %w", err)
	}
	return nil
}

// Run returns an error if the script raises one or passes a limit. An error that it merely returns is an ordinary reply.
func (s *Script) Run(e *command.Eval, allowed time.Duration) (took time.Duration, err error) {
	e.Confined = !MayRoam(e.Keys, func() *Script { return s })
	if err := s.Compile(); err != nil {
		return 0, err
	}
	if allowed <= 0 {
		return 0, lua.ErrTime
	}
	if s.isFunction {
		took, err = s.runFunction(e, allowed)
	} else {
		took, err = s.runSource(e, allowed)
	}
	if errors.Is(err, lua.ErrTime) { // In slices, its time may have begun anew just as it was stopped.
		took = max(took, allowed)
	}
	s.note(took)
	return took, err
}

func (s *Script) runSource(e *command.Eval, allowed time.Duration) (took time.Duration, err error) {
	e.ReadOnly = e.ReadOnly || s.readOnly
	m := machines.Get().(*vm)
	return m.run(s, e, environment(), allowed, func() {
		m.evaluate(s.sha, func() lua.Value {
			m.setInputs()
			return m.Apply(s.program.Main())
		})
	})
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

// HeldBytes estimates the memory that some scripts take. That grows when they are compiled.
func HeldBytes(scripts ...command.Script) (bytes int) {
	for _, s := range scripts {
		bytes += 512 + len(s.Source())
		if own, ok := s.(*Script); ok && own.Compiled() && own.program != nil {
			bytes += own.program.HeldBytes()
		} else {
			bytes += messageBytesMax + usualGrowth*len(s.Source())
		}
	}
	return bytes
}

// usualGrowth is how many times larger than its source an ordinary script's code is.
const usualGrowth = 7

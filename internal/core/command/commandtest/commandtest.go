// Package commandtest makes and runs commands with no log, for the tests of other packages.
package commandtest

import (
	"fmt"

	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/kv"
)

// Batch is command.New for arguments that may be strings, bytes or numbers.
func Batch(name string, args ...any) command.Batch {
	words := make([][]byte, len(args))
	for i, arg := range args {
		word, isBytes := arg.([]byte)
		if !isBytes {
			word = fmt.Append(nil, arg)
		}
		words[i] = word
	}
	return command.New(name, words...)
}

// Once returns the batch with a token.
func Once(token kv.Token, b command.Batch) command.Batch {
	b.Token = token
	return b
}

// Restoring returns the batch as part of a backup's restore.
func Restoring(backup kv.BackupID, b command.Batch) command.Batch {
	b.Backup = backup
	return b
}

// Run runs a batch at the state's own log time and the given Unix millisecond, and applies its effects at once.
func Run(s *kv.State, b command.Batch, wall int64, r *command.Reply) {
	RunWith(new(command.Runner), s, &b, wall, r)
}

// RunWith is Run for a leader that lasts.
func RunWith(runner *command.Runner, s *kv.State, b *command.Batch, wall int64, r *command.Reply) {
	defer runner.Shed()
	if !b.Writes() {
		runner.Read(s, b, s.Now(), wall, r)
		return
	}
	overlay := kv.NewOverlay(s)
	draft := overlay.Draft(s.Now())
	runner.Run(draft, b, command.Clocks{Wall: wall, Agreed: wall}, r)
	draft.Admit()
	s.Apply(overlay.Seal())
}

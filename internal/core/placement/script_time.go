package placement

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/harrowgate/tappet/internal/format"
)

// A node is silent while a script runs, and its followers stand for election after 400 ms of that.
const (
	// ScriptTimeDefault is how long the scripts of one request may run, all together.
	ScriptTimeDefault = 100 * time.Millisecond
	// scriptTimeMost leaves room for the wait until the next heartbeat, and for a script's overrun on a starved machine.
	scriptTimeMost = 200 * time.Millisecond
	// scriptTimeLeast is more than one pause of the machine counts for, so that no such pause fails a quick script.
	scriptTimeLeast = 20 * time.Millisecond
)

// ScriptTimeMax returns how long the scripts of one request may run, all together.
func (s Settings) ScriptTimeMax() time.Duration { return cmp.Or(s.ScriptTime, ScriptTimeDefault) }

var scriptTime = Setting{
	Name: "script-time",
	Help: fmt.Sprintf("how long the scripts of one request may run, from %v to %v (default %v)", scriptTimeLeast, scriptTimeMost, ScriptTimeDefault),
	Get:  func(s Settings) string { return s.ScriptTimeMax().String() },
	Set:  setScriptTime,
}

func setScriptTime(m *Map, value string) error {
	length, err := time.ParseDuration(value)
	switch {
	case value == valueDefault:
	case err != nil || length < scriptTimeLeast || length > scriptTimeMost:
		return fmt.Errorf("script-time must be from %v to %v, and not %q; a longer script could cause an election", scriptTimeLeast, scriptTimeMost, value)
	case m.Level < format.Third:
		return errors.New("older nodes would ignore script-time; run 'tappet upgrade finish' first")
	}
	m.Settings.ScriptTime = length
	return nil
}

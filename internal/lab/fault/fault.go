// Package fault makes a node's network, disk and clock misbehave on request,
// from inside the process and so without root.
//
// Only `tappet serve --unsafe-faults FILE` makes an Injector; no other node runs
// any of this. The node obeys the Conditions in that file from its first
// instruction, follows each change, and tells what it has felt in a second file.
package fault

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

const (
	pollInterval = 10 * time.Millisecond
	feltSuffix   = ".felt"
)

// Conditions are the faults that one node suffers. The zero value is none.
type Conditions struct {
	Serial int // tells one file's successive contents apart

	// These act on the streams that the node opens to its peers.
	Cut            []string                 // the peer addresses with which they carry nothing
	Delay          time.Duration            // each write takes from half of this to all of it
	Distances      map[string]time.Duration // By peer address, each write takes exactly this much longer.
	DropRate       float64                  // the share of writes that are lost, and stall the stream until resent
	ResetRate      float64                  // the share of writes at which a stream breaks
	BytesPerSecond int                      // that each stream carries at most; 0 for no limit
	Trickles       bool                     // what is queued under that limit keeps its pace when the limit is lifted

	SyncDelay time.Duration
	DiskHung  bool
	DiskFull  bool
	SyncFails bool
	// DiskEmpty has the node find all of its disk free, so that a test need not depend on how full the machine's is.
	DiskEmpty bool

	WallStep   time.Duration // added to the wall clock
	ClockDrift float64       // both clocks run this much fast (0.1 is 10%), or slow if negative
}

// A Symptom is a way in which a fault has touched the node's work.
type Symptom string

// The symptoms.
const (
	Obeyed     Symptom = "obeyed" // the conditions are in force
	Blocked    Symptom = "blocked"
	Delayed    Symptom = "delayed"
	Dropped    Symptom = "dropped"
	DiskSlowed Symptom = "disk-slowed"
	DiskFailed Symptom = "disk-failed"
	ClockWrong Symptom = "clock-wrong"
)

// Impose replaces the conditions in a file at one stroke. A node notices them by their serial number, so that must rise.
func Impose(file string, c Conditions) error {
	if c.Serial <= LastSerial(file) {
		return fmt.Errorf("serial number %d is not above the last in %s", c.Serial, file)
	}
	text, err := json.Marshal(c)
	if err != nil {
		return err
	}
	if err := os.WriteFile(file+".tmp", text, 0o600); err != nil {
		return err
	}
	return os.Rename(file+".tmp", file)
}

// LastSerial returns the serial number of the conditions in a file, or 0 if it has none.
func LastSerial(file string) int {
	var c Conditions
	text, err := os.ReadFile(file)
	if err != nil || json.Unmarshal(text, &c) != nil {
		return 0
	}
	return c.Serial
}

// Felt reports whether the node that follows a file has had the symptom under
// the conditions with the given serial number, or later ones.
func Felt(file string, symptom Symptom, serial int) bool {
	text, _ := os.ReadFile(file + feltSuffix) // missing until the node has started
	for line := range strings.Lines(string(text)) {
		var at int
		if _, err := fmt.Sscanf(line, string(symptom)+" %d\n", &at); err == nil && at >= serial {
			return true
		}
	}
	return false
}

// An Injector wraps one node's connections, files and clock.
type Injector struct {
	file    string
	current atomic.Pointer[spell]
}

// A spell is the time for which one set of conditions is in force.
type spell struct {
	Conditions
	over chan struct{}
	felt sync.Map // of Symptom
}

// Follow obeys the file, which need not exist yet, until ctx ends.
func Follow(ctx context.Context, file string) (*Injector, error) {
	in := &Injector{file: file}
	in.current.Store(&spell{over: make(chan struct{})})
	if err := in.poll(); err != nil {
		return nil, fmt.Errorf("the faults in %s: %w", file, err)
	}
	go func() {
		for ctx.Err() == nil {
			time.Sleep(pollInterval)
			_ = in.poll() // the last good conditions stay
		}
		close(in.current.Swap(&spell{over: make(chan struct{})}).over) // let the node end
	}()
	return in, nil
}

func (in *Injector) poll() error {
	text, err := os.ReadFile(in.file)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	next := &spell{over: make(chan struct{})}
	if err := json.Unmarshal(text, &next.Conditions); err != nil {
		return err
	}
	if next.Serial != in.current.Load().Serial {
		close(in.current.Swap(next).over)
		in.feel(next, Obeyed)
	}
	return nil
}

func (in *Injector) feel(s *spell, symptom Symptom) {
	if _, before := s.felt.LoadOrStore(symptom, true); before {
		return
	}
	// If this fails, the fault counts as not having bitten.
	if f, err := os.OpenFile(in.file+feltSuffix, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600); err == nil {
		fmt.Fprintln(f, symptom, s.Serial)
		f.Close()
	}
}

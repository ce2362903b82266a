package backup

import (
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"hash"
	"io"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// chunkBytes is small enough that sending one does not hold up the node's other clients.
	chunkBytes = 256 << 10
	// A transfer keeps old pages in memory, so there are few, and an abandoned one is dropped.
	transfersMax    = 16
	transferIdleMax = 10 * time.Second
)

var (
	errOneAtATime     = errors.New("the node is short of memory, and copies one group at a time")
	errTooManyBackups = errors.New("too many backups are under way")
)

// A transfer is a frozen group that is being read. It keeps its latest
// chunk, the last one too, as the network may have repeated the request for it.
type transfer struct {
	file    *io.PipeReader
	term    uint64
	idle    *time.Timer
	begun   time.Time
	drained atomic.Bool // so it holds no pages

	mu     sync.Mutex
	hash   hash.Hash
	latest chunk
}

func (t *transfer) read(number int) (chunk, error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if number == t.latest.Next && !t.drained.Load() {
		t.idle.Reset(transferIdleMax)
		data := make([]byte, chunkBytes)
		n, err := io.ReadFull(t.file, data)
		if err != nil && err != io.EOF && err != io.ErrUnexpectedEOF {
			return chunk{}, err
		}
		t.hash.Write(data[:n])
		t.latest = chunk{Data: data[:n], Next: number + 1, Term: t.term}
		if err != nil {
			t.latest.Sum = hex.EncodeToString(t.hash.Sum(nil))
			t.drained.Store(true)
		}
	}
	if number != t.latest.Next-1 {
		return chunk{}, fmt.Errorf("chunk %d was asked for out of turn", number)
	}
	return t.latest, nil
}

func (a *Agent) transfer(name string) *transfer {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.transfers[name]
}

// addTransfer makes room, if it must, by dropping the oldest transfer that has been read to its end.
func (a *Agent) addTransfer(name, cluster string, state frozenGroup) error {
	a.mu.Lock()
	defer a.mu.Unlock()
	underWay, oldest := 0, ""
	for other, t := range a.transfers {
		if !t.drained.Load() {
			underWay++
		} else if oldest == "" || t.begun.Before(a.transfers[oldest].begun) {
			oldest = other
		}
	}
	switch {
	case a.transfers[name] != nil: // a copy of the request was quicker
		return nil
	case a.ShortOfMemory() && underWay > 0:
		return errOneAtATime
	case underWay >= transfersMax:
		return errTooManyBackups
	case len(a.transfers) >= transfersMax:
		a.dropLocked(oldest)
	case a.transfers == nil:
		a.transfers = map[string]*transfer{}
	}
	r, w := io.Pipe()
	a.transfers[name] = &transfer{file: r, term: state.term, begun: time.Now(), hash: sha256.New(), idle: time.AfterFunc(transferIdleMax, func() { a.drop(name) })}
	own := state.Share()
	go func() {
		defer own.End()
		w.CloseWithError(writeGroup(w, cluster, own))
	}()
	return nil
}

func (a *Agent) drop(names ...string) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, name := range names {
		a.dropLocked(name)
	}
}

func (a *Agent) dropLocked(name string) {
	if t := a.transfers[name]; t != nil {
		t.idle.Stop()
		t.file.Close()
		delete(a.transfers, name)
	}
}

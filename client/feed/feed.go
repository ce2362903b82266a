// Package feed reads a change feed, and notices if it has missed entries.
//
//	r := feed.NewReader(store, "{t1}:feed")
//	values, err := r.Copy(ctx, seats...)
//	for err == nil {
//		changes, err = r.Next(ctx, 5*time.Second)
//	}
//
// After [ErrGap], start again from a copy. After any other error the reader has not moved, and the call may be repeated.
package feed

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/harrowgate/tappet/client"
)

var (
	// ErrGap means that the feed cannot say what came after the reader's position.
	ErrGap = errors.New("changes may have been missed")
	// ErrAbsent means that there is no such feed. From [Reader.Next] it comes together with ErrGap.
	ErrAbsent = errors.New("the feed does not exist")
)

// An ID is a position in a feed. N counts the entries of an era, which begins when the feed is declared or restored.
type ID struct{ Era, N uint64 }

func (id ID) String() string { return fmt.Sprint(id.Era, "-", id.N) }

// MarshalText returns the id as the store writes it.
func (id ID) MarshalText() ([]byte, error) { return []byte(id.String()), nil }

// UnmarshalText is the reverse.
func (id *ID) UnmarshalText(text []byte) error {
	first, second, _ := strings.Cut(string(text), "-")
	era, errEra := strconv.ParseUint(first, 10, 64)
	n, errN := strconv.ParseUint(second, 10, 64)
	if errEra != nil || errN != nil {
		return fmt.Errorf("%q is not the id of an entry", text)
	}
	*id = ID{era, n}
	return nil
}

// An Op is what has happened to a key.
type Op string

// The ops.
const (
	Set     Op = "set"
	Del     Op = "del"
	Expired Op = "expired"
)

// A Change is one entry of a feed.
type Change struct {
	ID         ID
	Op         Op
	Key        string
	Value, Old client.Value // Only strings are Found.
	Last       bool         // It ends the changes of a command, a transaction or a script.
}

// A Store carries out commands, as a [client.Client] does.
type Store interface {
	Do(context.Context, client.Command) client.Result
}

// A Reader follows one feed. It is for one goroutine at a time.
type Reader struct {
	// At is the id of the last change that the reader has returned. To resume later, keep it and set it again.
	At ID
	// Database is that of the feed.
	Database uint8

	store  Store
	stream string
	count  int // So many entries are asked for at a time.
}

// NewReader returns a reader whose position has yet to be set, by [Reader.Copy] or [Reader.Rewind] or by hand.
func NewReader(store Store, stream string) *Reader {
	return &Reader{store: store, stream: stream, count: entriesMax}
}

func (r *Reader) send(ctx context.Context, args ...string) (client.Reply, error) {
	result := r.store.Do(ctx, client.Command{Kind: client.Other, Database: r.Database, Keys: []string{r.stream}, Args: args})
	return result.Reply, cmp.Or(result.Err, absentOr(result.Reply.Err))
}

func absentOr(err error) error {
	if err != nil && (strings.HasPrefix(err.Error(), "ERR no such key") || strings.HasPrefix(err.Error(), "WRONGTYPE")) {
		return ErrAbsent
	}
	return err
}

// Declare makes the feed if there is none, with the default limit on its size.
func (r *Reader) Declare(ctx context.Context, prefix string) error {
	_, err := r.send(ctx, "FEED", r.stream, "PREFIX", prefix)
	return err
}

// Prefix returns what the keys begin with whose changes the feed has.
func (r *Reader) Prefix(ctx context.Context) (string, error) {
	info, err := r.send(ctx, "XINFO", "FEED", r.stream)
	return info.Map()["prefix"], err
}

// Copy returns what some keys hold, and sets the position to the same instant. A key that the copy lacks may still be reported as Expired.
func (r *Reader) Copy(ctx context.Context, keys ...string) ([]client.Value, error) {
	queued := [][]string{{"XINFO", "STREAM", r.stream}}
	if len(keys) > 0 {
		queued = append(queued, append([]string{"MGET"}, keys...))
	}
	result := r.store.Do(ctx, client.Command{Kind: client.Transaction, Database: r.Database, Keys: append([]string{r.stream}, keys...), Queued: queued})
	if err := cmp.Or(result.Err, result.Reply.Err); err != nil {
		return nil, err
	}
	info, got := result.Reply.Items[0], result.Reply.Items[len(queued)-1]
	if info.Err != nil {
		return nil, absentOr(info.Err)
	}
	values := make([]client.Value, len(keys))
	for i := range values {
		values[i] = client.Value{Data: got.Items[i].Text, Found: !got.Items[i].Null}
	}
	return values, r.At.UnmarshalText([]byte(info.Map()["last-generated-id"]))
}

// Rewind sets the position before the oldest entry that the feed has of its present era. It reports whether the feed never had an earlier one.
func (r *Reader) Rewind(ctx context.Context) (whole bool, _ error) {
	last, err := r.last(ctx)
	if err != nil {
		return false, err
	}
	reply, err := r.send(ctx, "XRANGE", r.stream, ID{Era: last.Era}.String(), last.String(), "COUNT", "1")
	if err != nil {
		return false, err
	}
	if len(reply.Items) == 0 {
		r.At = last
		return last.N == 0, nil
	}
	oldest, err := changeOf(reply.Items[0])
	r.At = ID{last.Era, max(oldest.ID.N, 1) - 1} // Only the entry that tells of a restore has the number 0.
	return oldest.ID.N == 1, err
}

func (r *Reader) last(ctx context.Context) (id ID, _ error) {
	info, err := r.send(ctx, "XINFO", "STREAM", r.stream)
	if err != nil {
		return id, err
	}
	return id, id.UnmarshalText([]byte(info.Map()["last-generated-id"]))
}

// An entry may have 2 MiB, and a reply 16 MiB.
const entriesMax, largeEntriesMax = 1000, 7

// readBytes is the size of reply that a reader aims at.
const readBytes = 4 << 20

// fitCount sizes the next read by the entries of this one.
func (r *Reader) fitCount(changes []Change) {
	bytes := 1
	for _, c := range changes {
		bytes += len(c.Key) + len(c.Value.Data) + len(c.Old.Data)
	}
	r.count = max(largeEntriesMax, min(entriesMax, 4*r.count, readBytes/(1+bytes/max(1, len(changes)))))
}

// Next returns the changes after the reader's position, and moves that past them. It never stops in the middle of a
// command. If there are none it blocks for about the time given as wait, and then makes sure that the feed is still there.
func (r *Reader) Next(ctx context.Context, wait time.Duration) ([]Change, error) {
	var changes []Change
	for at := r.At; ; at = changes[len(changes)-1].ID {
		more, err := r.readAfter(ctx, at, wait)
		changes = append(changes, more...)
		whole := len(changes)
		for whole > 0 && !changes[whole-1].Last {
			whole--
		}
		if whole > 0 { // If there is an error, the next call will meet it again.
			r.At = changes[whole-1].ID
			return slices.Clip(changes[:whole]), nil
		}
		if errors.Is(err, ErrAbsent) {
			return nil, fmt.Errorf("%w: %w any more", ErrGap, err)
		}
		if err != nil || len(more) == 0 {
			return nil, err
		}
	}
}

// readAfter returns the entries that follow a position with no gap, and an error if it stops at one.
func (r *Reader) readAfter(ctx context.Context, at ID, wait time.Duration) (changes []Change, _ error) {
	read := func() (client.Reply, error) {
		args := []string{"XREAD", "COUNT", strconv.Itoa(r.count)}
		if wait > 0 {
			args = append(args, "BLOCK", strconv.FormatInt(max(wait.Milliseconds(), 1), 10))
		}
		return r.send(ctx, append(args, "STREAMS", r.stream, at.String())...)
	}
	reply, err := read()
	if errors.As(err, new(client.CommandError)) {
		r.count = largeEntriesMax
		reply, err = read()
	}
	if err != nil {
		return nil, err
	}
	if len(reply.Items) == 0 {
		last, err := r.last(ctx)
		if err == nil && (last.Era != at.Era || last.N < at.N) {
			err = gapBetween(at, last)
		}
		return nil, err
	}
	for _, entry := range reply.Items[0].Items[1].Items {
		change, err := changeOf(entry)
		if err == nil && change.ID != (ID{at.Era, at.N + 1}) {
			err = gapBetween(at, change.ID)
		}
		if err != nil {
			return changes, err
		}
		changes, at = append(changes, change), change.ID
	}
	r.fitCount(changes)
	return changes, nil
}

func gapBetween(at, next ID) error {
	if next.Era == at.Era && next.N > at.N {
		return fmt.Errorf("%w: %d entries after %v were trimmed before they were read", ErrGap, next.N-at.N-1, at)
	}
	return fmt.Errorf("%w: the feed has been restored or declared anew since %v", ErrGap, at)
}

func changeOf(entry client.Reply) (Change, error) {
	fields := entry.Items[1].Map()
	c := Change{Op: Op(fields["op"]), Key: fields["key"], Last: fields["last"] != ""}
	c.Value.Data, c.Value.Found = fields["value"]
	c.Old.Data, c.Old.Found = fields["old"]
	return c, c.ID.UnmarshalText([]byte(entry.Items[0].Text))
}

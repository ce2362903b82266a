package importer

import (
	"context"
	"errors"
	"fmt"
	"hash/maphash"
	"strconv"
	"strings"
	"time"

	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/resp"
)

// The source and the target take the same commands, so this file reads a key from either.

// A refusal says why one key cannot be copied. Any other error ends the run.
type refusal string

func (r refusal) Error() string { return string(r) }

// errChanged is for a key that has gone, or changed its type, between two steps of a read.
var errChanged = errors.New("the key has changed")

// ask returns the error that any of the commands has got.
func ask(ctx context.Context, s store, key string, commands ...words) ([]resp.Value, error) {
	replies, err := s.do(ctx, key, commands...)
	return replies, firstError(replies, err)
}

func firstError(replies []resp.Value, otherwise error) error {
	for i := range replies {
		if replies[i].Kind == resp.Error {
			return errorOf(replies[i].Text)
		}
	}
	return otherwise
}

func errorOf(text string) error {
	switch code, _, _ := strings.Cut(text, " "); {
	case code == "WRONGTYPE" || code == "NOGROUP" || text == "ERR no such key":
		return errChanged
	case code == "MOVED" || code == "ASK":
		return errResharded
	case !isRefusal(resp.ServerError(text)):
		return lostError{resp.ServerError(text)}
	case code == "ERR" || code == "NOPERM":
		return refusal(text)
	}
	return resp.ServerError(text)
}

// item returns the zero value if the reply is too short.
func item(v resp.Value, i int) resp.Value {
	if i < len(v.Items) {
		return v.Items[i]
	}
	return resp.Value{}
}

// A summary is what was read of a key. The zero value stands for one that is absent.
type summary struct {
	digest uint64 // It covers the type, and is never 0.
	// If the key expires, it does so between these times of this process's clock, in milliseconds. Otherwise they are 0.
	earliest, latest int64
	fields           *timedFields // It is nil unless the key is a hash with fields that expire.
	claims           *claims      // It is nil unless the key is a stream with pending entries.
}

var (
	seed  = maphash.MakeSeed()
	epoch = time.Now().Add(-time.Second)
)

func nowMillis() int64 { return time.Since(epoch).Milliseconds() }

func (s summary) exists() bool { return s.digest != 0 }

// A copy may outlast its original a little, since its write takes time, and the target's time stands still during an election.
const earlyMillisMax, lateMillisMax = 50, 5000

// isCopyOf reports whether the target's key has what the original has.
func (s summary) isCopyOf(original summary) bool {
	follows, lateMillis := s.follows(original)
	return follows && lateMillis <= lateMillisMax
}

// follows reports whether the target's key has what the original has and loses none of it earlier, and by how much some is certainly later.
func (s summary) follows(original summary) (follows bool, lateMillis int64) {
	if s.digest != original.digest || (s.latest == 0) != (original.latest == 0) || s.latest < original.earliest-earlyMillisMax || !s.claims.follow(original.claims) {
		return false, 0
	}
	follows, lateMillis = s.fields.follow(original.fields)
	return follows, max(lateMillis, s.earliest-original.latest)
}

// hasValueOf is isCopyOf, but does not mind when the key expires, that its fields do so later, or how long its entries have been pending.
func (s summary) hasValueOf(original summary) bool {
	follows, _ := s.fields.follow(original.fields)
	return s.digest == original.digest && follows
}

// mayHaveExpired reports whether the key may be gone by now, with no write.
func (s summary) mayHaveExpired() bool { return s.expires() != 0 && s.expires() <= nowMillis() }

// expires returns the earliest time at which the key may go, by itself or with its last field, or 0.
func (s summary) expires() int64 {
	last := s.fields.lastEnd()
	if s.earliest == 0 || last != 0 && last < s.earliest {
		return last
	}
	return s.earliest
}

// outlasts reports whether the target's key differs from the original only in that it expires later.
func (s summary) outlasts(original summary) bool {
	follows, lateMillis := s.follows(original)
	return follows && lateMillis > 0
}

// A reading goes through one key, a page at a time.
type reading struct {
	ctx      context.Context
	from     store
	key      string
	kind     string // This is the type that it is expected to have, if any, and afterwards the one that it had.
	features features
	room     *room // Only a Redis has one.
	isCopy   bool  // It is the target's.
	// onLarge, if it is set, is called before more than smallBytes are asked for.
	onLarge func() error
	// build, if it is set, is given the commands that would make the key, each without the key.
	build func(name string, args ...string) error

	summary
	pageSize      int
	elementsMax   int // It bounds pageSize.
	pageWeight    int64
	pages         int // So many have been read, each at an instant of its own.
	isHyperLogLog bool
	heldBack      words      // These are fields and their values, whose expiries have yet to be asked for.
	hasLasting    bool       // A field that does not expire has been read.
	groups        groupState // Only a stream has one.
}

const pageSizeMin, pageSizeMax, pageBytes = 8, 500, 128 << 10

func (r *reading) checkName() error {
	if len(r.key) > kv.KeyBytesMax {
		return refusal("its name is longer than 4 KiB")
	}
	return nil
}

func (r *reading) read() (err error) {
	if err := r.checkName(); err != nil {
		return err
	}
	if r.kind == "" {
		replies, err := ask(r.ctx, r.from, r.key, words{"TYPE", r.key})
		if err != nil {
			return err
		}
		r.kind = replies[0].Text
	}
	if r.kind == "none" {
		return nil
	}
	if r.kind != "string" {
		if err := r.sizePages(); err != nil {
			return err
		}
	}
	switch r.kind {
	case "string":
		err = r.readString()
	case "hash", "set", "zset":
		err = r.readScanning()
	case "list":
		err = r.readList()
	case "stream":
		err = r.readStream()
	default:
		err = refusal(fmt.Sprintf("Tappet lacks its type, %q", r.kind))
	}
	if r.digest |= 1; err == nil && r.hasNoFields() {
		r.summary = summary{}
	}
	return err
}

// sizePages weighs the key, and chooses the size of its first page.
func (r *reading) sizePages() error {
	weight, err := r.weigh()
	if err != nil {
		return err
	}
	r.pageWeight, r.elementsMax = min(weight, pageWeightMax), r.room.elementsMax(r.kind, weight)
	if r.pageSize = min(4*pageSizeMin, r.elementsMax); r.pageWeight > pageBytes {
		r.pageSize = 1
	}
	if weight > smallBytes && r.onLarge != nil {
		return r.onLarge()
	}
	return nil
}

// page asks for a part of the key, and notes its expiry as of then. It sizes the next page by this one's bytes.
// The source's user need not have MULTI, so others may write between the commands. That is why the expiry is read on both sides of the page.
func (r *reading) page(commandFor func(size int) words) (resp.Value, error) {
	sent := nowMillis()
	expiry := words{"PTTL", r.key}
	replies, err := r.room.ask(r.ctx, r.pageWeight, r.from, r.key, expiry, commandFor(r.pageSize), expiry)
	if _, refused := err.(refusal); refused && r.pageSize > 1 { // The reply may have been too large.
		r.pageSize = 1
		return r.page(commandFor)
	}
	if err == nil {
		err = r.noteExpiry(sent, replies[0].Int, replies[2].Int)
	}
	if err != nil {
		return resp.Value{}, err
	}
	r.pages++
	r.pageSize = max(1, min(4*r.pageSize, r.elementsMax, r.pageSize*pageBytes/(1+bytesOf(replies[1]))))
	return replies[1], nil
}

// noteExpiry takes what PTTL said before and after a page, which was asked for at the given time.
func (r *reading) noteExpiry(sent, ttlBefore, ttl int64) error {
	switch ttlBefore, ttl = min(ttlBefore, 1<<62), min(ttl, 1<<62); {
	case ttlBefore == -1 && ttl == -1:
		r.earliest, r.latest = 0, 0
	case ttl < 0 || ttl > ttlBefore || ttlBefore-ttl > nowMillis()-sent+1:
		return errChanged
	default:
		r.earliest, r.latest = sent+ttl, nowMillis()+ttl+1
	}
	return nil
}

func bytesOf(v resp.Value) int {
	bytes := len(v.Text)
	for _, item := range v.Items {
		bytes += bytesOf(item)
	}
	return bytes
}

// note adds one fact to the digest, in which the order of the facts does not matter.
func (r *reading) note(kind string, fact ...string) {
	r.digest += hashOf(kind, fact...)
}

func hashOf(kind string, fact ...string) uint64 {
	sum := maphash.String(seed, kind)
	for _, word := range fact {
		sum = maphash.Comparable(seed, [2]uint64{sum, maphash.String(seed, word)})
	}
	return sum
}

// emit passes on a command that makes part of the key.
func (r *reading) emit(name string, args ...string) error {
	for _, arg := range args {
		if len(arg) > command.ValueBytesMax {
			return refusal("it has a value or an element of over 1 MiB")
		}
	}
	if r.build == nil {
		return nil
	}
	return r.build(name, args...)
}

// add is for a command that is also a fact.
func (r *reading) add(name string, args ...string) error {
	r.note(name, args...)
	return r.emit(name, args...)
}

// A string of up to shortBytes is read without being weighed first.
const shortBytes = 512

var shortEnd, longEnd = strconv.Itoa(shortBytes), strconv.Itoa(command.ValueBytesMax)

func (r *reading) readString() error {
	v, err := r.page(func(int) words { return words{"GETRANGE", r.key, "0", shortEnd} })
	if err == nil && len(v.Text) > shortBytes {
		if err = r.sizePages(); err == nil {
			v, err = r.page(func(int) words { return words{"GETRANGE", r.key, "0", longEnd} })
		}
	}
	if err == nil && v.Text == "" { // GETRANGE says that of an absent key too.
		v, err = r.page(func(int) words { return words{"GET", r.key} })
	}
	r.pages = 1
	if err != nil {
		return err
	}
	if v.Kind == resp.Null {
		return errChanged
	}
	return r.takeString(v.Text)
}

func (r *reading) takeString(text string) error {
	r.isHyperLogLog = len(text) >= 16 && strings.HasPrefix(text, "HYLL") && text[4] <= 1
	return r.add("SET", text)
}

// scannings has the commands of the types whose elements have names, and the words that an element takes.
var scannings = map[string]struct {
	scan, add string
	step      int
}{"hash": {"HSCAN", "HSET", 2}, "set": {"SSCAN", "SADD", 1}, "zset": {"ZSCAN", "ZADD", 2}}

func (r *reading) readScanning() error {
	seen := map[uint64]bool{} // Two pages may have the same element.
	for cursor, more := "0", true; more; more = cursor != "0" {
		v, err := r.page(func(size int) words { return words{scannings[r.kind].scan, r.key, cursor, "COUNT", strconv.Itoa(size)} })
		if err != nil {
			return err
		}
		cursor = item(v, 0).Text
		err = r.takeElements(item(v, 1), seen)
		if command := r.askFieldExpiries(); err == nil && command != nil {
			var replies []resp.Value
			sent := nowMillis()
			if replies, err = ask(r.ctx, r.from, r.key, command); err == nil {
				err = r.takeFieldExpiries(sent, replies[0])
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// takeElements takes those that are new. If there is only one page, seen may be nil.
func (r *reading) takeElements(page resp.Value, seen map[uint64]bool) error {
	how := scannings[r.kind]
	for found := texts(page); len(found) >= how.step; found = found[how.step:] {
		element := found[:how.step]
		if seen != nil {
			hash := maphash.String(seed, found[0])
			if seen[hash] {
				continue
			}
			seen[hash] = true
		}
		if r.asksExpiries() {
			r.heldBack = append(r.heldBack, element...)
			continue
		}
		if r.kind == "zset" {
			element[0], element[1] = canonicalScore(element[1]), element[0]
		}
		if err := r.add(how.add, element...); err != nil {
			return err
		}
	}
	return nil
}

func texts(v resp.Value) words {
	all := make(words, len(v.Items))
	for i, item := range v.Items {
		all[i] = item.Text
	}
	return all
}

// canonicalScore undoes the differences in how releases write a number. Tappet has no -0.
func canonicalScore(text string) string {
	score, err := strconv.ParseFloat(text, 64)
	switch {
	case err != nil:
		return text
	case score == 0:
		return "0"
	}
	return strings.ToLower(strconv.FormatFloat(score, 'g', -1, 64))
}

func (r *reading) readList() error {
	for at, end := 0, 0; at == end; {
		v, err := r.page(func(size int) words {
			end = at + size
			return words{"LRANGE", r.key, strconv.Itoa(at), strconv.Itoa(end - 1)}
		})
		if err == nil {
			err = r.takeItems(v, at)
		}
		if err != nil {
			return err
		}
		at += len(v.Items)
	}
	return nil
}

// takeItems is for a page of a list, which begins at the given index.
func (r *reading) takeItems(page resp.Value, at int) error {
	for i, element := range page.Items {
		r.note("item", strconv.Itoa(at+i), element.Text)
		if err := r.emit("RPUSH", element.Text); err != nil {
			return err
		}
	}
	return nil
}

package check

import (
	"encoding/binary"
	"iter"
	"math"
	"slices"

	"github.com/harrowgate/tappet/check/internal/replay"
	"github.com/harrowgate/tappet/history"
)

// A liveKey is what is kept of a key of a stream. There may be millions, so it is small.
type liveKey struct {
	// memo is its value, and then a few records of it alone, each after its length.
	memo  string
	lease *replay.Lease
	since int64 // when its last committed step can have been
	seen  int64 // the latest call of one that showed its value, or replaced it

	missingUntil int64
	missing      bool // a write has been forgotten that could take effect up to missingUntil
	missedExpiry bool // and one of those gave it an expiry
	unknown      bool // it may hold anything
}

func (f *follower) newKey() liveKey {
	k := liveKey{memo: "\x00", since: math.MinInt64, seen: math.MinInt64, missingUntil: math.MinInt64, unknown: f.Initial.Any}
	if f.Initial.Value.Present {
		k.memo = string(f.appendValue(nil, f.Initial.Value))
	}
	return k
}

func (k *liveKey) miss(until int64, expiry bool) {
	k.missing, k.missingUntil, k.missedExpiry = true, max(k.missingUntil, until), k.missedExpiry || expiry
}

func (k *liveKey) value() history.Value {
	d := decoder{data: bytesOf(k.memo)}
	return d.value()
}

func (k *liveKey) records() iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		d := decoder{data: bytesOf(k.memo)}
		for d.value(); len(d.rest()) > 0 && yield(d.take(int(d.number()))); {
		}
	}
}

// appendToMemo keeps what op did to one key. That claims less than op does, so a core may use it.
func appendToMemo(memo []byte, op *history.Op, name string, number uint32) []byte {
	part := partOf(op, func(key string) bool { return key == name })
	var scratch [128]byte
	record := encoder{verbatim: true}.appendRecord(scratch[:0], &part, 0, slices.Repeat([]uint32{number}, len(part.Keys))) // its values are digests already
	return append(binary.AppendUvarint(memo, uint64(len(record))), record...)
}

// partOf returns what op did to some of its keys.
func partOf(op *history.Op, takes func(key string) bool) history.Op {
	places := make([]int, 0, 8)
	for i, key := range op.Keys {
		if takes(key) {
			places = append(places, i)
		}
	}
	return partAt(op, places)
}

func partAt(op *history.Op, places []int) history.Op {
	part := history.Op{
		Client: op.Client, Kind: op.Kind, KeepTTL: op.KeepTTL, TTL: op.TTL, Apart: op.Apart,
		Call: op.Call, Return: op.Return, Outcome: op.Outcome, Line: op.Line,
	}
	for _, i := range places {
		part.Keys = append(part.Keys, op.Keys[i])
		addStep(&part, op.Step(i))
	}
	return part
}

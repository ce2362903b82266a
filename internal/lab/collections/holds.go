package collections

import (
	"math/rand/v2"
	"strconv"
	"time"

	"github.com/harrowgate/tappet/history"
)

// Train returns the key of the hash that DrawHold uses with a prefix.
func Train(prefix string) string { return prefix + "train" }

// DrawHold is Draw for a hash whose fields expire, after at most the given time.
func DrawHold(r *rand.Rand, prefix string, number int, lifeMax time.Duration) Call {
	train, value := collection(Train(prefix)), "h"+strconv.Itoa(number)
	first := r.IntN(2)
	a, b := members[first], members[1-first] // No hold of these is extended, so the simulator can tell one that ends late.
	life := time.Duration(1+r.Int64N(lifeMax.Milliseconds())) * time.Millisecond
	millis, both := strconv.FormatInt(life.Milliseconds(), 10), []string{value, value}
	hold := train.call(history.Op{Kind: history.Set, Values: both, If: history.IfAbsent, TTL: life}, changes, "hsetex", "fnx", "px", millis, "fields", "2", a, value, b, value).on(a, b)
	calls := []Call{
		hold, hold, hold,
		train.call(history.Op{Kind: history.Set, Values: both[:1], TTL: life}, changes, "hsetex", "px", millis, "fields", "1", a, value).on(a),
		train.call(history.Op{Kind: history.Set, Values: both[:1], If: history.IfPresent}, changes, "hsetex", "fxx", "fields", "1", a, value).on(a),
		train.call(history.Op{Kind: history.Set, Values: both[:1], KeepTTL: true}, changes, "hsetex", "keepttl", "fields", "1", b, value).on(b),
		train.call(history.Op{Kind: history.Set, Values: both[:1], If: history.IfAbsent}, changes, "hsetnx", b, value).on(b),
		train.call(history.Op{Kind: history.Set, Values: both[:1], If: history.IfAbsent}, changes, "hsetnx", "c", value).on("c"),
		train.call(history.Op{Kind: history.Expire, TTL: life}, values, "hgetex", "px", millis, "fields", "2", "c", "n").on("c", "n"),
		train.call(history.Op{Kind: history.Expire, TTL: life}, nothing, "hpexpire", millis, "fields", "1", "n").on("n"),
		train.call(history.Op{Kind: history.Expire}, nothing, "hpersist", "fields", "1", "c").on("c"),
		train.call(history.Op{Kind: history.Incr, By: 1}, values, "hincrby", "n", "1").on("n"),
		train.call(history.Op{Kind: history.Del}, values, "hgetdel", "fields", "2", a, b).on(a, b),
		train.call(history.Op{Kind: history.Get}, values, "hmget", a, b).on(a, b),
		train.call(history.Op{Kind: history.Get}, pairs, "hgetall").on(members...),
	}
	return calls[r.IntN(len(calls))]
}

package importer

import (
	"context"

	"github.com/harrowgate/tappet/internal/resp"
)

type words = []string

// A Side is the source or the target of a copy. Either may be a [Redis] or a [Tappet].
type Side interface {
	connect(ctx context.Context, as role) server
}

// A role is what messages call a side.
type role string

const asSource, asTarget role = "the source", "the target"

// A server is a side that is in use.
type server interface {
	// survey also brings up to date where database looks for each key.
	survey(ctx context.Context) (survey, error)
	database(number int) database
	// open returns one of the last survey's shards.
	open(ctx context.Context, s shard) (store, listing, error)
	close()
}

// A store runs commands that are all about the given key's slot. Those of a target run at one instant.
type store interface {
	do(ctx context.Context, key string, commands ...words) ([]resp.Value, error)
}

// A database is a store with all the keys of one numbered database.
type database interface {
	store
	// watch returns a store for one write, which runs only if the key has not changed meanwhile. Otherwise it gets no replies.
	watch(j job) (_ store, end func(), _ error)
}

// A shard is the part of a database that one scan lists.
type shard struct {
	addr     string // Only a Redis has this.
	database int
	keys     int64 // It is 0 if that is not known.
}

// A survey is what a side says of itself at one moment.
type survey struct {
	features
	shards        []shard
	slots         []slotRange       // Only a Redis Cluster has any.
	origins       map[string]origin // This has each master's.
	changes       string            // This differs after a write. A Tappet cannot tell.
	hasFunctions  bool
	evictions     int64
	statistics    map[string]string // This has each master's INFO commandstats.
	resets        int               // So many surveys have found that a master's statistics had been reset since the one before.
	replicas      map[string]bool   // This has each replica that any survey has found at a master, and whether it still answers that.
	room          *room             // Only a Redis has one.
	replicaOffset string            // Only a replica has one. It moves whenever the replica hears from its master.
}

// features are what only some releases of Redis have.
type features struct {
	streamCounters, fieldsExpire bool
	copiesExpire                 bool // Only a reading has this, which says whether the target's fields can.
}

// nowhere is a database with no keys, and so is only ever asked for a key's type.
type nowhere struct{}

func (nowhere) do(context.Context, string, ...words) ([]resp.Value, error) {
	return []resp.Value{{Kind: resp.Status, Text: "none"}}, nil
}

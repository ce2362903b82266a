// Books a seat for each name on standard input, with go-redis.
//
//	echo ann | go run ./examples/go-redis 127.0.0.1:7001
package main

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"log"
	"os"
	"time"

	"github.com/google/uuid"
	"github.com/redis/go-redis/v9"
)

func options(addrs []string) *redis.ClusterOptions {
	return &redis.ClusterOptions{
		Addrs:    addrs,
		Password: os.Getenv("REDISCLI_AUTH"), // tappet-ID, which names the cluster
		// Within 5 s: by default, go-redis keeps asking a leader that has gone silent for a minute.
		DialTimeout:                500 * time.Millisecond,
		DialerRetries:              1, // it counts attempts, and five take 3 s at a machine that has gone dark
		ReadTimeout:                500 * time.Millisecond,
		ClusterStateReloadInterval: time.Second,
		// In order: otherwise go-redis takes MDELIFEQ's count for a key, and it falls behind the rest of its pipeline.
		CommandMetadata: &redis.CommandMetadataConfig{Overrides: map[string]*redis.CommandInfo{
			"mdelifeq": {Name: "mdelifeq", Arity: -4, Flags: []string{"write"}, FirstKeyPos: 2, LastKeyPos: -2, StepCount: 1},
		}},
	}
}

func main() {
	ctx := context.Background()
	store := redis.NewClusterClient(options(os.Args[1:]))
	defer store.Close()

	for names := bufio.NewScanner(os.Stdin); names.Scan(); {
		number, err := book(ctx, store, names.Text())
		if err != nil {
			log.Fatal(err)
		}
		fmt.Println(names.Text(), "has seat", number)
	}
}

func book(ctx context.Context, store *redis.ClusterClient, name string) (int64, error) {
	for {
		number, err := once(ctx, store, "INCR", "{train:12}:next").Int64()
		if err != nil {
			return 0, err
		}
		// Sold once: each hold has an id of its own, and a sale is another value than its hold.
		seat, booking := fmt.Sprint("{train:12}:seat:", number), uuid.NewString()+":"+name
		err = once(ctx, store, "SET", seat, "held:"+booking, "NX", "PX", 600_000).Err()
		if err == redis.Nil {
			continue // it is taken
		} else if err != nil {
			return 0, err
		}
		// Take the payment here. Give it back only after errEnded; after any other error, confirm again.
		return number, confirm(ctx, store, seat, booking)
	}
}

var errEnded = errors.New("the hold has ended")

// confirm may be repeated: if the hold is gone, it looks whether an earlier call made the sale.
func confirm(ctx context.Context, store *redis.ClusterClient, seat, booking string) error {
	if err := once(ctx, store, "SET", seat, "sold:"+booking, "IFEQ", "held:"+booking).Err(); err != redis.Nil {
		return err
	}
	value, err := store.Get(ctx, seat).Result()
	switch {
	case err != nil && err != redis.Nil:
		return err
	case value != "sold:"+booking:
		return errEnded
	}
	return nil
}

// Never twice: go-redis resends a write whose reply it missed. With one token on every attempt,
// that is harmless, and so is this loop. If it gives up, the write may or may not have happened.
func once(ctx context.Context, store *redis.ClusterClient, command, key string, args ...any) *redis.Cmd {
	args = append([]any{"ONCE", key, token(), command, key}, args...)
	for deadline := time.Now().Add(10 * time.Second); ; time.Sleep(50 * time.Millisecond) {
		reply := store.Do(ctx, args...)
		if err := reply.Err(); err == nil || err == redis.Nil || time.Now().After(deadline) {
			return reply
		}
	}
}

// token makes a UUIDv7. Those of uuid.NewV7 never go back, so they would stay ahead of a clock that had once leapt, and be refused.
func token() string {
	id := uuid.New()
	binary.BigEndian.PutUint64(id[:], uint64(time.Now().UnixMilli())<<16|7<<12|uint64(id[7]))
	return id.String()
}

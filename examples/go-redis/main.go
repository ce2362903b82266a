// Books a seat for each name on standard input, with go-redis.
//
//	echo ann | go run ./examples/go-redis 127.0.0.1:7001
package main

import (
	"bufio"
	"context"
	"fmt"
	"log"
	"os"
	"time"

	"github.com/google/uuid"
	"github.com/redis/go-redis/v9"
)

func main() {
	ctx := context.Background()
	store := redis.NewClusterClient(&redis.ClusterOptions{
		Addrs: os.Args[1:],
		// Within 5 s: by default, go-redis keeps asking a leader that has gone silent for a minute.
		DialTimeout:                500 * time.Millisecond,
		ReadTimeout:                500 * time.Millisecond,
		ClusterStateReloadInterval: time.Second,
	})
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
	number, err := once(ctx, store, "INCR", "{train:12}:next").Int64()
	if err != nil {
		return 0, err
	}
	seat := fmt.Sprint("{train:12}:seat:", number)
	if err := once(ctx, store, "SET", seat, name, "NX", "PX", 600_000).Err(); err != nil {
		return 0, fmt.Errorf("could not hold %s: %w", seat, err) // redis.Nil: it is taken
	}
	// Take the payment here. The hold may end meanwhile, so the sale must check it.
	if err := once(ctx, store, "SET", seat, name, "IFEQ", name).Err(); err != nil {
		return 0, fmt.Errorf("could not confirm %s: %w", seat, err)
	}
	return number, nil
}

// Never twice: go-redis resends a write whose reply it missed. With one token on every attempt,
// that is harmless, and so is this loop. If it gives up, the write may or may not have happened.
func once(ctx context.Context, store *redis.ClusterClient, command, key string, args ...any) *redis.Cmd {
	args = append([]any{"ONCE", key, uuid.Must(uuid.NewV7()).String(), command, key}, args...)
	for deadline := time.Now().Add(10 * time.Second); ; time.Sleep(50 * time.Millisecond) {
		reply := store.Do(ctx, args...)
		if err := reply.Err(); err == nil || err == redis.Nil || time.Now().After(deadline) {
			return reply
		}
	}
}

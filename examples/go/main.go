// Books a seat for each name on standard input, with Tappet's own client.
//
//	echo ann | go run ./examples/go 127.0.0.1:7001
//
// It needs no settings: it puts a token on every write, and retries until the deadline.
package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"time"

	"github.com/harrowgate/tappet/client"
)

func main() {
	ctx := context.Background()
	store, err := client.Dial(ctx, client.Options{Addrs: os.Args[1:]})
	if err != nil {
		log.Fatal(err)
	}
	defer store.Close()

	for names := bufio.NewScanner(os.Stdin); names.Scan(); {
		switch number, err := book(ctx, store, names.Text()); {
		case errors.Is(err, client.ErrUnknown):
			log.Fatalf("read the seat before telling %s anything: %v", names.Text(), err)
		case err != nil:
			log.Fatal(err)
		default:
			fmt.Println(names.Text(), "has seat", number)
		}
	}
}

func book(ctx context.Context, store *client.Client, name string) (int64, error) {
	number, err := store.Incr(ctx, "{train:12}:next")
	if err != nil {
		return 0, err
	}
	seat := fmt.Sprint("{train:12}:seat:", number)
	if held, err := store.Hold(ctx, name, 10*time.Minute, seat); err != nil || !held {
		return 0, errors.Join(fmt.Errorf("could not hold %s", seat), err)
	}
	// Take the payment here. The hold may end meanwhile, so the sale must check it.
	if sold, err := store.Confirm(ctx, name, seat); err != nil || !sold {
		return 0, errors.Join(fmt.Errorf("could not confirm %s", seat), err)
	}
	return number, nil
}

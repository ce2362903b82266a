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
	"github.com/harrowgate/tappet/client/booking"
)

func main() {
	ctx := context.Background()
	store, err := client.Dial(ctx, client.Options{Addrs: os.Args[1:], Password: os.Getenv("REDISCLI_AUTH")})
	if err != nil {
		log.Fatal(err)
	}
	defer store.Close()

	for names := bufio.NewScanner(os.Stdin); names.Scan(); {
		number, err := book(ctx, store, names.Text())
		if err != nil {
			log.Fatal(err)
		}
		fmt.Println(names.Text(), "has seat", number)
	}
}

func book(ctx context.Context, store *client.Client, name string) (int64, error) {
	desk := booking.NewDesk(store)
	for {
		number, err := store.Incr(ctx, "{train:12}:next")
		if err != nil {
			return 0, err
		}
		hold, err := desk.Hold(ctx, name, 10*time.Minute, fmt.Sprint("{train:12}:seat:", number))
		if errors.Is(err, booking.ErrTaken) {
			continue
		} else if err != nil {
			return 0, err
		}
		// Take the payment here. Give it back only after booking.ErrEnded. After client.ErrUnknown
		// the seat may be sold: keep the hold, and confirm it again until there is an answer.
		_, err = desk.Confirm(ctx, hold)
		return number, err
	}
}

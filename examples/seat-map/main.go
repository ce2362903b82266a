// Seat-map serves a web page with a train's live seat map. It starts a cluster of five nodes, has buyers hold and buy
// seats or let their holds expire, and kills the train's leader every few seconds.
//
//	go run ./examples/seat-map
//
// The part that an application would copy is in web.go.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"net"
	"net/http"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/harrowgate/tappet/client"
	"github.com/harrowgate/tappet/client/booking"
)

var (
	listen    = flag.String("listen", "127.0.0.1:8080", "address of the page")
	binary    = flag.String("tappet", "", "the tappet command; by default it is built from this repository")
	killEvery = flag.Duration("kill-every", 15*time.Second, "how often the train's leader is killed, or 0 for only when you ask")
)

const coaches, rowsInACoach, seatsInARow = 4, 14, 4

func newTrain() (train booking.Train) {
	for row := range coaches * rowsInACoach {
		var seats []string
		for place := range seatsInARow {
			seats = append(seats, fmt.Sprintf("{train:12}:seat:%d%c", row+1, 'A'+place))
		}
		train.Rows = append(train.Rows, seats)
	}
	return train
}

func main() {
	flag.Parse()
	log.SetFlags(0)
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM, syscall.SIGHUP)
	defer stop()
	if err := run(ctx); err != nil && ctx.Err() == nil {
		log.Fatal(err)
	}
}

func run(ctx context.Context) error {
	listener, err := net.Listen("tcp", *listen)
	if err != nil {
		return fmt.Errorf("%w; choose another address with --listen", err)
	}
	train := newTrain()
	log.Print("Starting five nodes ...")
	nodes, err := startNodes(ctx, *binary, train.Rows[0][0])
	if err != nil {
		return err
	}
	defer nodes.close()
	store, err := client.Dial(ctx, nodes.cluster.ClientOptions())
	if err != nil {
		return err
	}
	defer store.Close()

	desk := booking.NewDesk(store)
	go sellSeats(ctx, desk, train)
	go nodes.keepKilling(ctx, *killEvery)

	server := http.Server{Handler: newSite(desk, train, nodes), BaseContext: func(net.Listener) context.Context { return ctx }}
	context.AfterFunc(ctx, func() { server.Close() })
	fmt.Printf("Open http://%s in a browser. Ctrl-C stops the nodes, and deletes their data.\n", listener.Addr())
	if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

package booking

import (
	"crypto/rand"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/harrowgate/tappet/client"
)

const heldPrefix, soldPrefix = "held:", "sold:"

// A Hold is the right to extend, confirm or release the seats that [Desk.Hold] took.
// It turns into text and back, so it can wait in a session or a database between requests.
// Keep that text from customers: whoever can edit it can name any booking.
type Hold struct {
	claim
	length time.Duration
}

func newHold(buyer string, length time.Duration, seats []string) Hold {
	return Hold{claim{heldPrefix + rand.Text() + ":" + buyer, seats}, length}
}

// A Sale is the right to refund the seats that [Desk.Confirm] sold. It is kept as a Hold is.
type Sale struct{ claim }

// A claim is some seats, and the value that a booking gave to all of them. It is never changed.
type claim struct {
	value string
	seats []string
}

// Seats returns the keys of the booking's seats.
func (c claim) Seats() []string { return slices.Clone(c.seats) }

func (c claim) values() []string { return slices.Repeat([]string{c.value}, len(c.seats)) }

func (h Hold) sale() Sale {
	return Sale{claim{soldPrefix + strings.TrimPrefix(h.value, heldPrefix), h.seats}}
}

func (h Hold) check() error {
	switch {
	case !strings.HasPrefix(h.value, heldPrefix):
		return invalid("that is not a hold: get one from Desk.Hold")
	case h.length <= 0:
		return invalid("a hold must last for more than 0, not %v", h.length)
	}
	return h.checkSeats()
}

func (s Sale) check() error {
	if !strings.HasPrefix(s.value, soldPrefix) {
		return invalid("that is not a sale: get one from Desk.Confirm")
	}
	return s.checkSeats()
}

func (c claim) checkSeats() error {
	switch {
	case len(c.seats) == 0:
		return invalid("a booking needs a seat")
	case len(c.seats) > 1 && len(slices.Compact(slices.Sorted(slices.Values(c.seats)))) < len(c.seats):
		return invalid("the party %q has one seat twice", c.seats)
	}
	return nil
}

func invalid(format string, args ...any) error {
	return fmt.Errorf("%w: "+format, append([]any{client.ErrNotDone}, args...)...)
}

// MarshalText writes the hold's length, and then what a Sale does.
func (h Hold) MarshalText() ([]byte, error) { return h.appendTo([]byte(h.length.String() + " ")), nil }

// MarshalText writes the seats' value and then their keys, each quoted as in Go, with spaces between.
func (s Sale) MarshalText() ([]byte, error) { return s.appendTo(nil), nil }

func (c claim) appendTo(text []byte) []byte {
	text = strconv.AppendQuote(text, c.value)
	for _, seat := range c.seats {
		text = strconv.AppendQuote(append(text, ' '), seat)
	}
	return text
}

// UnmarshalText reads what MarshalText wrote.
func (h *Hold) UnmarshalText(text []byte) error {
	first, rest, _ := strings.Cut(string(text), " ")
	length, _ := time.ParseDuration(first) // 0 fails the check
	*h = Hold{parseClaim(rest), length}
	return h.check()
}

// UnmarshalText reads what MarshalText wrote.
func (s *Sale) UnmarshalText(text []byte) error {
	*s = Sale{parseClaim(string(text))}
	return s.check()
}

// parseClaim returns the zero claim, which fails every check, unless all of the text is well formed.
func parseClaim(text string) claim {
	for words := make([]string, 0, 2); ; {
		quoted, err := strconv.QuotedPrefix(text)
		if err != nil {
			return claim{}
		}
		word, _ := strconv.Unquote(quoted) // it has just been checked
		words, text = append(words, word), text[len(quoted):]
		if text == "" {
			return claim{words[0], words[1:]}
		}
		text = strings.TrimPrefix(text, " ")
	}
}

// A Seat is what a seat's value says.
type Seat struct {
	State     State
	ID, Buyer string // of its booking, if it is Held or Sold
}

// State is how far a seat's booking has got.
type State uint8

// The states.
const (
	Free State = iota
	Held
	Sold
	Foreign // it has a value that no desk wrote, and so cannot be held
)

// SeatOf reads a value, as [client.Client.GetAll] returns for each seat of a coach.
func SeatOf(value client.Value) Seat {
	if !value.Found {
		return Seat{State: Free}
	}
	_, rest, _ := strings.Cut(value.Data, ":")
	id, buyer, whole := strings.Cut(rest, ":")
	switch {
	case whole && strings.HasPrefix(value.Data, heldPrefix):
		return Seat{Held, id, buyer}
	case whole && strings.HasPrefix(value.Data, soldPrefix):
		return Seat{Sold, id, buyer}
	}
	return Seat{State: Foreign}
}

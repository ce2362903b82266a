package main

import (
	"errors"
	"fmt"
	"math"
	"os"
	"regexp"
	"strconv"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/harrowgate/tappet/internal/typed"
	"github.com/harrowgate/tappet/internal/typed/address"
)

// This file has the kinds of value that flags take. Each is read as it was meant, or refused with the cause.

// A parsed is a string that has a reader of its own.
type parsed struct {
	to   *string
	kind string
	read func(string) (string, error)
}

func label(to *string) parsed      { return parsed{to, "label", typed.Label} }
func host(to *string) parsed       { return parsed{to, "host", address.Host} }
func hostOrPort(to *string) parsed { return parsed{to, "address", address.HostOrPort} }

func hostPort(to *string, byDefault string) parsed {
	*to = byDefault
	return parsed{to, "address", address.HostPort}
}

func (p parsed) Type() string   { return p.kind }
func (p parsed) String() string { return *p.to }

func (p parsed) Set(text string) (err error) {
	*p.to, err = p.read(text)
	return err
}

// addresses are HOST:PORTs, in a list or from a repeated flag.
type addresses []string

func (a *addresses) Type() string   { return "addresses" }
func (a *addresses) String() string { return strings.Join(*a, ",") }

func (a *addresses) Set(text string) error {
	for _, item := range typed.List(text) {
		addr, err := address.HostPort(item)
		if err != nil {
			return fmt.Errorf("%s: %w", item, err)
		}
		*a = append(*a, addr)
	}
	return nil
}

// size is a number of bytes, which may have a unit.
type size int64

func (s *size) Type() string   { return "size" }
func (s *size) String() string { return fmt.Sprint(int64(*s)) }

func (s *size) Set(text string) error {
	n, err := humanize.ParseBytes(text)
	switch {
	case strings.Contains(text, ","): // the library would read 1,5GiB as 15
		return errors.New("a comma could be a decimal point or divide thousands; write 1.5GiB or 1500MB")
	case err != nil || n > math.MaxInt64:
		return errors.New("give a number of bytes, such as 1000000, 500MB or 2GiB")
	}
	*s = size(n)
	return nil
}

// A largeSize is a size for which a small bare number can only be a forgotten unit.
type largeSize struct{ *size }

func (s largeSize) Set(text string) error {
	if n, _ := strconv.ParseFloat(text, 64); n > 0 && n < 64<<10 {
		return fmt.Errorf("that would be bytes; add a unit, as in %sMiB or %[1]sGiB", text)
	}
	return s.size.Set(text)
}

// eachFlag visits the flags of a command and of all below it.
func eachFlag(cmd *cobra.Command, visit func(*pflag.Flag)) {
	cmd.LocalFlags().VisitAll(visit)
	for _, sub := range cmd.Commands() {
		eachFlag(sub, visit)
	}
}

// A careful value stands before each flag's own, and deals with the slips that the library would misread.
type careful struct{ pflag.Value }

func takeCare(flag *pflag.Flag) {
	flag.Value = careful{flag.Value}
	if flag.DefValue == "[]" || flag.DefValue == "0s" { // the library leaves these out of the help only for its own types
		flag.DefValue = ""
	}
}

// leadingZeros would make a number octal.
var leadingZeros = regexp.MustCompile(`^0+(\d+)$`)

func (c careful) Set(text string) error {
	switch c.Type() {
	case "string", "stringArray":
		if err := checkPath(text); err != nil {
			return err
		}
	case "int", "int64", "uint64":
		text = leadingZeros.ReplaceAllString(typed.Trim(text), "$1")
	case "bool", "duration", "float64", "size", "Level":
		text = typed.Trim(text)
	case "stringSlice":
		text = strings.Join(typed.List(text), ",")
	}
	return c.Value.Set(text)
}

// checkPath refuses what looks like a slip, unless there is such a file. To mend it instead could start a node on another directory than its own.
func checkPath(text string) error {
	switch _, err := os.Lstat(text); {
	case err == nil:
	case text != typed.Trim(text):
		return errors.New("it has quotes, spaces or invisible characters around it")
	case typed.HasComment(text):
		return typed.ErrComment
	case strings.HasPrefix(text, "~") || strings.Contains(text, "$"):
		return errors.New("no shell has expanded its ~ or $; write it out in full")
	}
	return nil
}

package forms

import (
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
	"time"
)

// A drawer turns forms into commands, which it appends to its script.
type drawer struct {
	*rand.Rand
	now      time.Time
	script   [][]string
	expiries int64 // How many it has drawn.
}

// Draw returns some commands of the given forms, of which a few are in transactions, and a few are cut short.
func Draw(seed uint64, now time.Time, forms string) [][]string {
	d := &drawer{Rand: rand.New(rand.NewPCG(seed, 0)), now: now}
	for len(d.script) < 200 {
		switch d.IntN(12) {
		case 0:
			d.commands(background)
		case 1:
			d.commands("MULTI")
			for range d.IntN(6) {
				d.commandsInTransaction(forms)
			}
			d.commands("EXEC | EXEC | EXEC | DISCARD")
		default:
			d.commands(forms)
			d.sometimesCut()
		}
	}
	return d.script
}

// commandsInTransaction leaves out those that look at a whole node, which Tappet does not allow there.
func (d *drawer) commandsInTransaction(forms string) {
	d.commands(forms)
	if last := len(d.script) - 1; d.script[last][0] == "SCAN" || d.script[last][0] == "DBSIZE" {
		d.script = d.script[:last]
	} else {
		d.sometimesCut()
	}
}

func (d *drawer) sometimesCut() {
	if last := &d.script[len(d.script)-1]; d.IntN(30) == 0 && len(*last) > 1 && !keptWhole[(*last)[0]] {
		*last = (*last)[:len(*last)-1]
	}
}

// keptWhole has the commands that would leave something to chance if they lost their last word.
var keptWhole = map[string]bool{"SPOP": true, "SRANDMEMBER": true, "HRANDFIELD": true, "ZRANDMEMBER": true}

func (d *drawer) commands(forms string) {
	for form := range strings.SplitSeq(d.choose(forms), ";") {
		d.script = append(d.script, d.words(nil, form))
	}
}

func (d *drawer) choose(forms string) string {
	choices := strings.Split(forms, "|")
	return choices[d.IntN(len(choices))]
}

// words appends the words of a form.
func (d *drawer) words(command []string, form string) []string {
	for word := range strings.FieldsSeq(form) {
		choices, known := d.choicesFor(strings.TrimRight(word, "?*"))
		if !known {
			literal, _ := strconv.Unquote(`"` + strings.Trim(word, "'") + `"`)
			command = append(command, literal)
			continue
		}
		for range d.times(word) {
			command = d.words(command, d.choose(choices))
		}
	}
	return command
}

func (d *drawer) times(word string) int {
	switch word[len(word)-1] {
	case '?':
		return d.IntN(2)
	case '*':
		return d.IntN(4)
	}
	return 1
}

func (d *drawer) choicesFor(word string) (choices string, known bool) {
	switch word {
	case "s":
		return d.expiry(0, 1), true
	case "ms":
		return d.expiry(0, 1000), true
	case "at":
		return d.expiry(d.now.Unix(), 1), true
	case "atms":
		return d.expiry(d.now.Unix(), 1000), true
	}
	choices, known = vocabulary[word]
	return choices, known
}

// expiry never gives two that are within seconds of each other or of now, so timing decides nothing.
func (d *drawer) expiry(from, unit int64) string {
	d.expiries++
	sane := (from + 100_000*(1+d.Int64N(3)) + 20*d.expiries) * unit
	return fmt.Sprintf("%d|%[1]d|%[1]d|%[1]d|0|-5|1.5|9223372036854775807|-9223372036854775807", sane)
}

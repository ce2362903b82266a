package poll

import (
	"cmp"
	"slices"
	"strconv"
	"strings"
)

// interrupts counts, by core, those that devices have raised since the machine started.
type interrupts map[int]uint64

// parseInterrupts reads the text of Linux's /proc/interrupts. That has a column for each core that is online, and a device's row begins with a number.
func parseInterrupts(text string) interrupts {
	head, rows, _ := strings.Cut(text, "\n")
	columns, counts := strings.Fields(head), interrupts{}
	for row := range strings.Lines(rows) {
		name, rest, _ := strings.Cut(row, ":")
		cells := strings.Fields(rest)
		if _, err := strconv.Atoi(strings.TrimSpace(name)); err != nil || len(cells) < len(columns) {
			continue
		}
		for i, column := range columns {
			core, _ := strconv.Atoi(strings.TrimPrefix(column, "CPU"))
			count, _ := strconv.ParseUint(cells[i], 10, 64)
			counts[core] += count
		}
	}
	return counts
}

// busiest returns where among the cores the one is that has had the most.
func (counts interrupts) busiest(cores []int) int {
	return slices.Index(cores, slices.MaxFunc(cores, func(a, b int) int { return cmp.Compare(counts[a], counts[b]) }))
}

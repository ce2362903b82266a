package resp

import "fmt"

// A Seal is a mark that a node has signed, so that a forwarder can carry it to other nodes. See C6 of spec/marks.md.
// It follows a Batch's number: in the same argument after a space, and in a reply on a line of its own that begins with SealPrefix.
// It has a name of its key, the mark and a signature, each in a fixed number of hex digits.
type Seal string

// SealPrefix begins as a number's line does, since the two are framed alike.
const SealPrefix = string(NumberKind) + "m"

const sealKeyDigits, sealMarkDigits, sealDigits = 8, 16, 40

// NewSeal puts one together.
func NewSeal(key uint32, mark, signature uint64) Seal {
	return Seal(fmt.Sprintf("%08x%016x%016x", key, mark, signature))
}

// Replaces reports whether a forwarder that holds the other is to take this one. Marks under different keys are of different histories.
func (s Seal) Replaces(other Seal) bool {
	const end = sealKeyDigits + sealMarkDigits
	return len(s) == sealDigits && (len(other) != sealDigits || s[:sealKeyDigits] != other[:sealKeyDigits] || s[:end] > other[:end])
}

package gossip

import (
	"encoding/binary"
	"math"
	"reflect"

	"github.com/harrowgate/tappet/internal/wire"
)

// Every node opens every report, so JSON took a sixth of a large cluster's CPU. A struct travels instead as its fields
// in order, with no names. It has a length, and zeros at its end are left out. So a build passes over the
// fields that a later one has added, and takes those that an earlier one lacks for zero. Add new fields only at the end.

// appendValue encodes numbers, booleans, strings, and slices and structs of those.
func appendValue(b []byte, v reflect.Value) []byte {
	switch kind := v.Kind(); {
	case kind == reflect.Bool:
		return wire.AppendUints(b, wire.Bit(v.Bool()))
	case v.CanInt():
		return binary.AppendVarint(b, v.Int())
	case v.CanUint():
		return wire.AppendUints(b, v.Uint())
	case v.CanFloat():
		return wire.AppendUints(b, math.Float64bits(v.Float()))
	case kind == reflect.String:
		return wire.AppendBytes(b, []byte(v.String()))
	case kind == reflect.Slice:
		b = wire.AppendUints(b, uint64(v.Len()))
		for i := range v.Len() {
			b = appendValue(b, v.Index(i))
		}
		return b
	}
	var fields []byte
	end := 0
	for i := range v.NumField() {
		if fields = appendValue(fields, v.Field(i)); !v.Field(i).IsZero() {
			end = len(fields)
		}
	}
	return wire.AppendBytes(b, fields[:end])
}

// decodeValue is the inverse of appendValue, for a v that is zero.
func decodeValue(d *wire.Decoder, v reflect.Value) {
	switch kind := v.Kind(); {
	case kind == reflect.Bool:
		v.SetBool(d.Bool())
	case v.CanInt():
		v.SetInt(d.Int())
	case v.CanUint():
		v.SetUint(d.Uint())
	case v.CanFloat():
		v.SetFloat(math.Float64frombits(d.Uint()))
	case kind == reflect.String:
		v.SetString(string(d.Bytes()))
	case kind == reflect.Slice:
		n := d.Count()
		v.Grow(n)
		v.SetLen(n)
		for i := range n {
			decodeValue(d, v.Index(i))
		}
	default:
		decodeFields(d, v)
	}
}

func decodeFields(d *wire.Decoder, v reflect.Value) {
	fields := d.Bytes()
	outer := *d
	*d = wire.NewDecoder(fields)
	for i := 0; i < v.NumField() && d.More(); i++ {
		decodeValue(d, v.Field(i))
	}
	if d.Err() != nil {
		outer.Fail()
	}
	*d = outer
}

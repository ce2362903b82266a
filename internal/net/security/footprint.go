package security

import (
	"reflect"

	"github.com/harrowgate/tappet/internal/base/prefetch"
)

// A Footprint is the memory that crypto/tls touches for each record of a connection. With thousands of connections that has
// always left the cache, and fetching it line by line takes longer than the cipher does. The zero value is empty.
type Footprint struct {
	conn    prefetch.Region
	in, out cipherRegions
}

// cipherRegions are a cipher's wrapper for nonces, and its keys.
type cipherRegions [2]prefetch.Region

// Footprint is for a connection whose handshake has ended. Should a new release of Go rename the fields, it has less and a test fails.
func (c Conn) Footprint() Footprint {
	conn := reflect.ValueOf(c.Conn)
	return Footprint{prefetch.RegionOf(conn), regionsOf(conn.Elem().FieldByName("in")), regionsOf(conn.Elem().FieldByName("out"))}
}

func regionsOf(holder reflect.Value) (regions cipherRegions) {
	for i, name := range [...]string{"cipher", "aead"} {
		if holder.Kind() != reflect.Struct {
			break
		}
		field := holder.FieldByName(name)
		if field.Kind() != reflect.Interface || field.Elem().Kind() != reflect.Pointer {
			break
		}
		regions[i], holder = prefetch.RegionOf(field.Elem()), field.Elem().Elem()
	}
	return regions
}

// WarmToRead asks the processor for what the next Read will need.
func (f *Footprint) WarmToRead() { f.warm(&f.in) }

// WarmToWrite does so for the next Write.
func (f *Footprint) WarmToWrite() { f.warm(&f.out) }

func (f *Footprint) warm(cipher *cipherRegions) {
	f.conn.Fetch()
	cipher[0].Fetch()
	cipher[1].Fetch()
}

package backup

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"io/fs"

	"github.com/harrowgate/tappet/internal/ops/place"
)

// A Location is where a backup is, or is to be. It is a Source.
type Location struct {
	Where string // a directory, or s3://bucket/prefix
	// SealTo, if it is set, has a new backup compressed, and encrypted to this key.
	SealTo *place.PublicKey
	// Keys open a backup that is encrypted.
	Keys place.SecretKeys
}

// At returns the location of a backup that is not encrypted.
func At(where string) Location { return Location{Where: where} }

// A backup owns its place. Of two that are given the same one, only one can make the file claimName. And
// as someone may delete that, with all else, and start another backup there, none ever writes over a file.
const claimName = "UNFINISHED"

// claim takes a place that is new or empty.
func (l Location) claim(ctx context.Context) (place.Place, error) {
	if place.IsS3(l.Where) && l.SealTo == nil {
		return nil, fmt.Errorf("a backup in S3 needs --encrypt-to, with an age public key or the word %s", place.NoKey)
	}
	p, err := place.Open(l.Where)
	if err != nil {
		return nil, err
	}
	taken := fmt.Errorf("%s is not empty; give each backup a new directory", p)
	if err := p.Create(ctx, claimName, nil); errors.Is(err, fs.ErrExist) {
		return nil, taken
	} else if err != nil {
		return nil, err
	}
	alone, err := place.HoldsOnly(ctx, p, claimName)
	if err == nil && !alone {
		err = taken
	}
	if err != nil {
		return nil, errors.Join(err, p.Delete(ctx, claimName))
	}
	return p, nil
}

// release ends the claim, if the place still has every file as it was written.
func release(ctx context.Context, p place.Place) error {
	written, err := openFiles(ctx, p, place.SecretKeys{})
	if err != nil {
		return err
	}
	for name := range written.sums {
		if err := written.read(ctx, name, func(io.Reader) error { return nil }); err != nil {
			return err
		}
	}
	return p.Delete(ctx, claimName)
}

// writeFile makes a new file durable, and returns the checksum of what fill wrote.
func writeFile(ctx context.Context, p place.Place, name string, fill func(io.Writer) error) (sum string, _ error) {
	hash := sha256.New()
	err := place.Write(ctx, p, name, func(w io.Writer) error {
		if err := fill(io.MultiWriter(w, hash)); err != nil {
			return err
		}
		return p.Create(ctx, name, nil) // so that the file replaces nothing else
	})
	return hex.EncodeToString(hash.Sum(nil)), err
}

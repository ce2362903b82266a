// Package place keeps named objects in a directory or in an S3 bucket, for backups and the archive.
// It also seals them: compresses them with zstd, and encrypts them with age.
package place

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"os"
	"regexp"
	"strings"
)

// A Place holds objects. A name is a relative path with forward slashes, no part of which begins with a dot.
// An object appears whole or not at all, and is durable when the call that wrote it returns. All methods may be called side by side.
type Place interface {
	// Put writes all that r gives, and replaces any object of that name. It holds at most 16 MiB in memory.
	// If r fails with another error than io.ErrUnexpectedEOF, nothing is written. A reader with a method Len, such as a bytes.Reader, is sent without a copy.
	Put(ctx context.Context, name string, r io.Reader) error
	// Create writes an object only if there is none of that name. Otherwise its error is fs.ErrExist.
	// After any other error, the object may have been written all the same.
	Create(ctx context.Context, name string, data []byte) error
	// Get opens an object. If there is none, its error is fs.ErrNotExist.
	Get(ctx context.Context, name string) (io.ReadCloser, error)
	// Folders returns the names of those directly in a folder, or at the top if that is "", in order. All such names end with a slash.
	Folders(ctx context.Context, folder string) ([]string, error)
	// List returns the objects whose names begin with the prefix, in the order of their names.
	List(ctx context.Context, prefix string) ([]Object, error)
	// Page returns the first of those names that come after another, as many as one request brings.
	Page(ctx context.Context, prefix, after string) (Page, error)
	// Delete removes an object. It is no error if there is none.
	Delete(ctx context.Context, name string) error
	// DeleteUnfinished removes what writes have left in a folder without finishing, which List does not show. The folder's name ends with a slash.
	DeleteUnfinished(ctx context.Context, folder string) error
	// String returns the place as its user wrote it.
	String() string
}

// An Object is an entry in a list.
type Object struct {
	Name  string
	Bytes int64
}

// A Page is some names, in order. If More may follow, it has at least one.
type Page struct {
	Names []string
	More  bool
}

// ErrUnavailable matches an error of a bucket that says nothing about its objects, as when the network fails or the credentials are refused.
var ErrUnavailable = errors.New("the place cannot be used")

// ErrCold is the error for an object that a bucket has moved to cold storage. It also matches ErrUnavailable.
var ErrCold = errors.New("the object is in cold storage; have the service bring it back")

type unavailable struct{ error }

func (u unavailable) Is(target error) bool { return target == ErrUnavailable }
func (u unavailable) Unwrap() error        { return u.error }

// BackupManifest is an object that every backup has. No archive may share its place, since a restore would then find only that.
const BackupManifest = "manifest.json"

const s3Scheme = "s3://"

// IsS3 reports whether a user's name for a place means a bucket.
func IsS3(where string) bool { return strings.HasPrefix(where, s3Scheme) }

var (
	// This is how scp, rsync, rclone, URLs and Windows name a place that is not on this machine.
	remote = regexp.MustCompile(`^([^/]*:|\\\\)`)
	// But backups are often named by the time, which has a colon too.
	timeOfDay = regexp.MustCompile(`^[^/:]*\d:\d\d(\D|$)`)
)

// Check refuses a name that is neither s3://bucket/prefix nor a directory. It needs no credentials and does no I/O.
// A name that other tools take for another machine is refused, since its user would trust data that is not where they think.
func Check(where string) error {
	switch {
	case userInfo.MatchString(where):
		return errCredentials
	case IsS3(where):
		_, _, err := splitBucket(where)
		return err
	case where == "":
		return errors.New("no place is named; give a directory or s3://bucket/prefix")
	case where == "-":
		return errors.New("a backup is a directory, and cannot go to standard output; name a directory, and pass that to tar")
	case remote.MatchString(where) && !timeOfDay.MatchString(where):
		return fmt.Errorf("%s looks like a place on another machine, but only a local directory or s3://bucket/prefix can be used; "+
			"name one of those. If you do mean a directory of this name, write ./%[1]s", where)
	}
	return nil
}

// Open returns the place that a user names: s3://bucket/prefix, with the AWS variables of the environment, or a directory. It does no I/O.
func Open(where string) (Place, error) { return OpenWith(where, S3FromEnvironment()) }

// OpenWith is like Open, but a bucket is one of that service.
func OpenWith(where string, service S3) (Place, error) {
	if err := Check(where); err != nil {
		return nil, err
	}
	if IsS3(where) {
		return OpenS3(where, service)
	}
	return Directory(where), nil
}

// HoldsOnly reports whether the place has one object, and nothing else. In a directory, anything counts.
func HoldsOnly(ctx context.Context, p Place, name string) (bool, error) {
	if dir, ok := p.(Directory); ok {
		entries, err := os.ReadDir(string(dir))
		return len(entries) == 1 && entries[0].Name() == name, err
	}
	objects, err := p.List(ctx, "")
	return len(objects) == 1 && objects[0].Name == name, err
}

// Path names an object for a message.
func Path(p Place, name string) string { return strings.TrimRight(p.String(), "/") + "/" + name }

// Read returns all of an object.
func Read(ctx context.Context, p Place, name string) ([]byte, error) {
	r, err := p.Get(ctx, name)
	if err != nil {
		return nil, err
	}
	defer r.Close()
	return io.ReadAll(r)
}

// errUnfinished stands for the error of a source. The S3 library would take io.ErrUnexpectedEOF for the end of the data.
var errUnfinished = errors.New("the object's source failed")

// ErrChecksum means that an object is not what was written.
var ErrChecksum = errors.New("does not match its checksum")

// ReadChecked passes an object to parse, and succeeds only if all of the object has the SHA-256 sum, which is in hex.
// If the object does not, its error is ErrChecksum, whatever parse has made of it.
func ReadChecked(ctx context.Context, p Place, name, sum string, parse func(io.Reader) error) error {
	object, err := p.Get(ctx, name)
	if err != nil {
		return err
	}
	defer object.Close()
	hash := sha256.New()
	parseErr := parse(io.TeeReader(object, hash))
	if _, err := io.Copy(hash, object); err != nil {
		return fmt.Errorf("reading %s: %w", Path(p, name), err)
	}
	if hex.EncodeToString(hash.Sum(nil)) != sum {
		return fmt.Errorf("%s %w", Path(p, name), ErrChecksum)
	}
	if parseErr != nil {
		return fmt.Errorf("%s: %w", Path(p, name), parseErr)
	}
	return nil
}

// Write puts what fill writes. If fill fails, nothing is put.
func Write(ctx context.Context, p Place, name string, fill func(io.Writer) error) error {
	r, w := io.Pipe()
	filled := make(chan error)
	go func() {
		err := fill(w)
		if err == nil {
			w.Close()
		} else {
			w.CloseWithError(errUnfinished)
		}
		filled <- err
	}()
	err := p.Put(ctx, name, r)
	r.Close()
	if fillErr := <-filled; fillErr != nil && !errors.Is(fillErr, io.ErrClosedPipe) {
		return fillErr
	}
	return err
}

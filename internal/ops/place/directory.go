package place

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"github.com/harrowgate/tappet/internal/disk/wal"
)

// A Directory is a place in the file system, which several machines may share. It is made when it is first written to, and only its owner can read it.
type Directory string

func (d Directory) String() string { return string(d) }

func (d Directory) path(name string) string {
	return filepath.Join(string(d), filepath.FromSlash(name))
}

func (d Directory) Put(ctx context.Context, name string, r io.Reader) error {
	path := d.path(name)
	if err := errors.Join(ctx.Err(), makeDir(filepath.Dir(path))); err != nil {
		return err
	}
	return wal.WriteOver(wal.OS{}, d.path(hiddenBeside(name)), path, func(w io.Writer) error {
		_, err := io.Copy(w, r)
		return err
	})
}

func hiddenBeside(name string) string { return path.Join(path.Dir(name), "."+rand.Text()) }

var hiddenName = regexp.MustCompile(`^\.[A-Z2-7]{26,}$`)

// Create needs a file system with hard links, unless the object is empty.
func (d Directory) Create(ctx context.Context, name string, data []byte) error {
	dir := filepath.Dir(d.path(name))
	err := makeDir(dir)
	if err == nil && len(data) == 0 {
		err = createEmpty(d.path(name))
	} else if hidden := hiddenBeside(name); err == nil {
		if err = d.Put(ctx, hidden, bytes.NewReader(data)); err == nil {
			err = errors.Join(os.Link(d.path(hidden), d.path(name)), d.Delete(ctx, hidden))
		}
	}
	if err != nil {
		return err
	}
	return wal.OS{}.SyncDir(dir)
}

func createEmpty(path string) error {
	f, err := os.OpenFile(path, os.O_CREATE|os.O_EXCL|os.O_WRONLY, 0o600)
	if err != nil {
		return err
	}
	return f.Close()
}

// makeDir is a MkdirAll that outlasts a power cut.
func makeDir(dir string) error {
	if info, err := os.Stat(dir); err == nil && info.IsDir() {
		return nil
	}
	parent := filepath.Dir(dir)
	if _, err := os.Stat(parent); errors.Is(err, fs.ErrNotExist) && parent != dir {
		if err := makeDir(parent); err != nil {
			return err
		}
	}
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	return wal.OS{}.SyncDir(parent)
}

func (d Directory) Get(_ context.Context, name string) (io.ReadCloser, error) {
	return os.Open(d.path(name))
}

func (d Directory) List(ctx context.Context, prefix string) (objects []Object, _ error) {
	top, _ := path.Split(prefix)
	err := fs.WalkDir(os.DirFS(filepath.Clean(string(d))), path.Clean(top), func(name string, entry fs.DirEntry, err error) error {
		if err != nil {
			return ignoreAbsence(err)
		}
		wanted := strings.HasPrefix(name, prefix) && !strings.HasPrefix(entry.Name(), ".")
		switch {
		case entry.IsDir() && !wanted && name != path.Clean(top):
			return fs.SkipDir
		case entry.IsDir() || !wanted:
			return ctx.Err()
		}
		info, err := entry.Info()
		if err == nil {
			objects = append(objects, Object{Name: name, Bytes: info.Size()})
		}
		return ignoreAbsence(err)
	})
	slices.SortFunc(objects, func(a, b Object) int { return strings.Compare(a.Name, b.Name) })
	return objects, err
}

func (d Directory) Page(ctx context.Context, prefix, after string) (Page, error) {
	names, err := Shelf{ctx, d}.Names(prefix)
	return Page{Names: slices.DeleteFunc(names, func(name string) bool { return name <= after })}, err
}

func (d Directory) Delete(_ context.Context, name string) error {
	if err := os.Remove(d.path(name)); err != nil {
		return ignoreAbsence(err)
	}
	return wal.OS{}.SyncDir(filepath.Dir(d.path(name)))
}

func (d Directory) DeleteUnfinished(ctx context.Context, folder string) error {
	entries, err := os.ReadDir(d.path(folder))
	for _, entry := range entries {
		if err == nil && hiddenName.MatchString(entry.Name()) {
			err = d.Delete(ctx, folder+entry.Name())
		}
	}
	return ignoreAbsence(err)
}

func ignoreAbsence(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

package archive

import "sort"

// The index gains 864 names a day, so one that is kept for years takes minutes to list. These find their part of it in a few requests.

// foldersMax is two centuries' worth.
const foldersMax = 1 << 26

func (h History) index() string { return IndexPrefix + string(h) + "/" }

// scan returns folders of the index in order, a page at a time. Given a page's last folder, onFrom names what the next page is to follow, or nothing to end there.
func (c Catalog) scan(prefix, after string, onFrom func(Folder) (string, error)) (all []Folder, _ error) {
	for {
		names, more, err := c.Page(prefix, after)
		if err != nil {
			return nil, err
		}
		var last Folder
		for _, name := range names {
			if f, ok := folderOf(name); ok {
				all, last = append(all, f), f
			}
		}
		if !more {
			return all, nil
		}
		if after = names[len(names)-1]; after == last.Index() {
			if after, err = onFrom(last); err != nil || after == "" {
				return all, err
			}
		}
	}
}

// someOfEach returns at least one folder of every history, in order.
func (c Catalog) someOfEach() ([]Folder, error) {
	return c.scan(IndexPrefix, "", func(f Folder) (string, error) { return f.History.index() + "~", nil })
}

// ends returns a history's first folders and its last, in order. It may leave out any in between.
func (c Catalog) ends(h History) ([]Folder, error) {
	const lastKept = 4 // A folder's name is written before its first manifest, and pruning removes it last.
	return c.scan(h.index(), "", func(f Folder) (_ string, err error) {
		later := func(n int) string { return Folder{h, f.First + Number(n)*FolderManifests}.Index() }
		left := sort.Search(foldersMax, func(n int) bool {
			var names []string
			if err == nil {
				names, _, err = c.Page(h.index(), later(n))
			}
			if len(names) == 0 {
				return true
			}
			_, isFolder := folderOf(names[0])
			return !isFolder
		})
		return later(max(0, left-lastKept)), err
	})
}

// FoldersBefore returns, in order, a history's folders that begin before a manifest. Some later ones may follow them.
func (c Catalog) FoldersBefore(h History, n Number) ([]Folder, error) {
	return c.scan(h.index(), "", func(f Folder) (string, error) {
		if f.First >= n {
			return "", nil
		}
		return f.Index(), nil
	})
}

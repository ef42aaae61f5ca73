package store

import (
	"net/url"
	"path"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Enclosing returns the URL of a store in one form for each place, and then those of all places around it.
// It follows symbolic links on the machine's own file system.
func Enclosing(storeURL string, fs vfs.FS) (urls []string) {
	u, err := url.Parse(storeURL)
	if err != nil {
		return []string{storeURL}
	}
	place := url.URL{Scheme: u.Scheme, Host: u.Host, Path: path.Clean("/" + u.Path)}
	if u.Scheme == "file" {
		if place.Host = ""; fs == vfs.Default {
			place.Path = followLinks(place.Path)
		}
	}
	for urls = []string{place.String()}; place.Path != "/"; urls = append(urls, place.String()) {
		place.Path = path.Dir(place.Path)
	}
	return urls
}

// DirURL returns the URL of a directory, in the form of Enclosing.
func DirURL(dir string, fs vfs.FS) string {
	if whole, err := filepath.Abs(dir); err == nil && fs == vfs.Default {
		dir = whole
	}
	return Enclosing((&url.URL{Scheme: "file", Path: path.Clean("/" + dir)}).String(), fs)[0]
}

// followLinks resolves as much of a path as exists.
func followLinks(dir string) string {
	if resolved, err := filepath.EvalSymlinks(dir); err == nil {
		return resolved
	} else if dir == "/" {
		return dir
	}
	return path.Join(followLinks(path.Dir(dir)), path.Base(dir))
}

// Usage: go-git-client clone|shallow-clone|fetch|push URL TOKEN, in the work tree.
package main

import (
	"fmt"
	"log"
	"os"

	"github.com/go-git/go-git"
	"github.com/go-git/go-git/plumbing/transport/http"
)

func main() {
	if err := runOperation(os.Args[1], os.Args[2], &http.BasicAuth{Username: "git", Password: os.Args[3]}); err != nil {
		log.Fatal(err)
	}
}

func runOperation(operation string, url string, auth *http.BasicAuth) error {
	if depth, isClone := map[string]int{"clone": 0, "shallow-clone": 1}[operation]; isClone {
		_, err := git.PlainClone(".", false, &git.CloneOptions{URL: url, Auth: auth, Depth: depth})
		return err
	}
	repository, err := git.PlainOpen(".")
	if err != nil {
		return err
	}
	switch operation {
	case "fetch":
		return repository.Fetch(&git.FetchOptions{Auth: auth})
	case "push":
		return repository.Push(&git.PushOptions{Auth: auth})
	}
	return fmt.Errorf("unknown operation %q", operation)
}

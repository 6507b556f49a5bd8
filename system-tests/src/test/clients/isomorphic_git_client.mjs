// Usage: node isomorphic_git_client.mjs clone|shallow-clone|fetch|push URL TOKEN, in the work tree.
import fs from 'node:fs';
import git from 'isomorphic-git';
import http from 'isomorphic-git/http/node';

const [operation, url, token] = process.argv.slice(2);
const options = { fs, http, dir: process.cwd(), url, onAuth: () => ({ username: 'git', password: token }) };
const operations = {
  clone: () => git.clone(options),
  'shallow-clone': () => git.clone({ ...options, depth: 1 }),
  fetch: () => git.fetch(options),
  push: () => git.push({ ...options, ref: 'main' }),
};
await operations[operation]();

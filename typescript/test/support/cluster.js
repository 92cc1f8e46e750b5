// The tests run from a folder in which the packed client is installed, with `hawser` on the PATH.
// FIRST_PORT is the first of 60 free ports, of which each test file has a slot.
import { execFile } from 'node:child_process';
import { mkdtempSync, readFileSync, rmSync } from 'node:fs';
import { join, resolve } from 'node:path';
import { after } from 'node:test';
import { setTimeout as sleep } from 'node:timers/promises';
import { promisify } from 'node:util';
import { connect } from '@hawser/client';

export const run = promisify(execFile);

/** A local cluster, which lasts until the file's tests have ended. */
export async function startCluster(slot, nodes, ...options) {
  const dir = resolve(mkdtempSync('cluster-'));
  const env = { ...process.env, HAWSER_PROFILE: join(dir, 'admin.profile') };
  const hawser = async (...words) => (await run('hawser', words.map(String), { env, cwd: dir })).stdout;
  await hawser(
    'cluster',
    'up',
    '--dir',
    dir,
    '--nodes',
    nodes,
    '--shards',
    4,
    '--base-port',
    Number(process.env.FIRST_PORT) + 12 * slot,
    ...options,
  );
  after(async () => {
    await hawser('cluster', 'down', '--dir', dir);
    rmSync(dir, { recursive: true });
  });
  const members = JSON.parse(readFileSync(join(dir, 'cluster.json'))).nodes;
  return {
    dir,
    env,
    hawser,
    file: (name) => join(dir, name),
    url: (node) => members[node - 1].http,
    signal: (node, name) => process.kill(Number(readFileSync(members[node - 1].pid_file)), name),
    /** Creates a tenant, and returns the path of its profile. */
    async tenant(name, shards = 1) {
      await hawser('tenant', 'create', name, '--shards', shards);
      await hawser('credential', 'create', name, '--out', `${name}.profile`);
      return join(dir, `${name}.profile`);
    },
  };
}

/** A client that is closed when the test ends. Its deadline allows for a busy machine. */
export async function clientFor(t, options) {
  const client = await connect({ timeoutMs: 60_000, ...options });
  t.after(() => client.close());
  return client;
}

export async function until(condition) {
  for (const deadline = Date.now() + 90_000; !(await condition()); await sleep(20)) {
    if (Date.now() > deadline) throw new Error(`never happened: ${condition}`);
  }
}

export async function all(iterable) {
  const items = [];
  for await (const item of iterable) items.push(item);
  return items;
}

export const range = (length) => Array.from({ length }, (_, i) => i);
export const ids = (events) => events.map((event) => event.id);

import assert from 'node:assert/strict';
import { readFileSync, writeFileSync } from 'node:fs';
import { test } from 'node:test';
import { run, startCluster } from './support/cluster.js';

const cluster = await startCluster(1, 1);

test("the manual's examples compile, and print what their comments say", async () => {
  const page = readFileSync(process.env.MANUAL, 'utf8');
  const blocks = (language) =>
    Array.from(page.matchAll(new RegExp(`^\`\`\`${language}\n(.*?)^\`\`\``, 'gms')), (block) => block[1]).join('');
  writeFileSync(cluster.file('manual.mts'), blocks('ts'));
  const shell = (script) => run('bash', ['-ec', script], { cwd: cluster.dir, env: cluster.env });
  await shell(`${blocks('sh')} tsc --strict --noUncheckedIndexedAccess --module nodenext manual.mts >&2`);
  const shown = Array.from(blocks('ts').matchAll(/console\.log.*; \/\/ (.*\n)/g), (line) => line[1]);
  assert.ok(shown.length > 0);
  assert.equal((await shell('node manual.mjs')).stdout, shown.join(''));
});

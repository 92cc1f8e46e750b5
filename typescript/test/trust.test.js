import assert from 'node:assert/strict';
import { copyFileSync, readFileSync, writeFileSync } from 'node:fs';
import { test } from 'node:test';
import { setTimeout as sleep } from 'node:timers/promises';
import { connect } from '@hawser/client';
import { clientFor, range, startCluster, until } from './support/cluster.js';
import { standIn } from './support/stand-in.js';

const cluster = await startCluster(4, 4, '--replicas', 3);
const profile = await cluster.tenant('shop');
const ca = cluster.file('ca.pem');
const text = readFileSync(profile, 'utf8');
const key = /^key = (.*)$/m.exec(text)[1];
const FALSE_HEAD = 99;
const lies = ({ reply }) => reply(200, { events: [], head: FALSE_HEAD });
const head = async (client) => (await client.tenant('shop').read('s')).head;

test('a profile may be saved as people save files', async (t) => {
  const edited = `\ufeff${text
    .replace(key, `"${key}" # billing`)
    .replace(/^seeds.*/m, '  $&,\u00a0 # all')
    .replaceAll('\n', ' \r\n')}`;
  assert.equal(await head(await clientFor(t, { profile: { text: edited } })), 0);
});

test('bad settings are refused with their cause, and without the key', async () => {
  writeFileSync(cluster.file('wide'), text, 'utf16le');
  for (const [options, cause] of [
    [{ profile: cluster.file('none') }, /cannot read.*ENOENT/],
    [{ profile: cluster.file('wide') }, /UTF-8/],
    [{ profile: ca }, /no setting of a profile/],
    [{ profile: text }, /as \{ text \}/],
    [{ profile: undefined }, /profile has no value/],
    [{ profile: { text: text.replace('key = ', '') } }, /line 4/],
    [{ profile: { text: text.slice(0, text.indexOf('authority-key')) } }, /missing/],
    [{ profile, ca: profile }, /certificates in PEM/],
    [{ profile, ca: { text: '' } }, /certificates in PEM/],
    [{ nodes: [cluster.url(1)] }, /key is missing/],
    [{ nodes: [cluster.url(1).replace('https', 'http')], key }, /https:/],
  ]) {
    const error = await connect(options).catch((thrown) => thrown);
    assert.equal(error.code, 'bad_settings', String(cause));
    assert.match(error.message, cause);
    assert.ok(!error.message.includes(key));
  }
});

for (const [node, ...command] of [
  [4, 'node', 'remove', 4],
  [1, 'keys', 'rotate', '--node', 1],
  [2, 'keys', 'rotate', '--authority'],
]) {
  test(`after ${command.join(' ')}, current files refuse the old certificate, also in a running client`, async (t) => {
    const old = await standIn(t, cluster, node, lies);
    const there = { nodes: [old.url], discover: false };
    const handedOut = cluster.file('handed-out.profile');
    copyFileSync(profile, handedOut);
    const running = await clientFor(t, { ...there, profile: handedOut });
    assert.equal(await head(running), FALSE_HEAD);

    await cluster.hawser(...command);
    await cluster.hawser('trust', 'refresh', profile, handedOut);
    await until(() =>
      head(running).then(
        () => false,
        (error) => /not trusted/.test(error.message),
      ),
    );
    old.requests.length = 0;
    for (const files of [{ profile }, { ca, key }]) {
      await assert.rejects(head(await clientFor(t, { ...there, ...files })), /not trusted/);
      assert.equal(await head(await clientFor(t, { nodes: [cluster.url(1)], discover: false, ...files })), 0);
    }
    assert.deepEqual(old.requests, []);
  });
}

test('a node that the cluster no longer lists is left, though the files still trust it', async (t) => {
  const listing = (members) => ({
    nodes: members.map((id) => ({ id, http: nodes[id].url, state: 'active' })),
    directory_version: 9,
  });
  const serves = (id) =>
    standIn(t, cluster, id, ({ url, reply }) =>
      reply(200, url === '/v1/nodes' ? listing([2]) : { events: [], head: id }),
    );
  const nodes = { 1: await serves(1), 2: await serves(2) };
  const client = await clientFor(t, { profile, nodes: [nodes[1].url, nodes[2].url], timeoutMs: 2000 });
  await until(async () =>
    (await Promise.allSettled(range(8).map(() => head(client)))).every(({ value }) => value === 2),
  );
  nodes[2].frozen = true;
  await assert.rejects(head(client), { code: 'unavailable' });
});

test('changed roots leave a client the nodes that it has found', async (t) => {
  const serves = (id) =>
    standIn(t, cluster, id, ({ url, reply }) => {
      const listed = [1, 2].map((each) => ({ id: each, http: nodes[each].url, state: 'active' }));
      reply(200, url === '/v1/nodes' ? { nodes: listed, directory_version: 9 } : { events: [], head: id });
    });
  const nodes = { 1: await serves(1), 2: await serves(2) };
  const roots = cluster.file('rewritten.pem');
  copyFileSync(ca, roots);
  const client = await clientFor(t, { ca: roots, key, nodes: [nodes[1].url] });
  await until(async () => (await Promise.all(range(8).map(() => head(client)))).includes(2));
  nodes[1].frozen = true;
  writeFileSync(roots, `${readFileSync(ca, 'utf8')}\n`);
  await sleep(5000);
  assert.equal(await head(client), 2);
});

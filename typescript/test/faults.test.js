import assert from 'node:assert/strict';
import { test } from 'node:test';
import { setTimeout as sleep } from 'node:timers/promises';
import { all, clientFor, ids, range, startCluster, until } from './support/cluster.js';

const cluster = await startCluster(2, 3);

async function settled(call) {
  for (;;) {
    try {
      return await call();
    } catch (error) {
      if (!error.retryable) throw error;
    }
  }
}

test('writers, a follower and workers keep exact counts while each node is killed and frozen', async (t) => {
  // Only discovery can lead past the one seed.
  const bank = (
    await clientFor(t, { profile: await cluster.tenant('bank', 4), nodes: [cluster.url(1)], timeoutMs: 10_000 })
  ).tenant('bank');
  const streams = range(8).map((i) => ({ name: `${i}`, acknowledged: 0, followed: [], worked: 0 }));
  const stop = new AbortController();
  const { signal } = stop;
  let writing = true;

  const writers = streams.map(async (stream, i) => {
    for (; writing; stream.acknowledged++, await sleep(5)) {
      const n = stream.acknowledged;
      const { version, token } = await settled(() =>
        bank.append(stream.name, { id: `${n}`, data: n }, i % 2 ? { expectedVersion: n } : {}),
      );
      assert.equal(version, n + 1);
      assert.deepEqual(ids((await settled(() => bank.read(stream.name, { from: version, token }))).events), [`${n}`]);
    }
  });
  const follower = (async () => {
    for await (const { events } of bank.feed().follow({ signal })) {
      for (const event of events) streams[event.stream].followed.push(event.id);
    }
  })();
  const workers = range(2).map(() =>
    bank.work(
      'clerks',
      (events) => {
        for (const { stream, version } of events) {
          assert.ok(version <= streams[stream].worked + 1, 'a worker may repeat an event, but not skip one');
          streams[stream].worked = Math.max(version, streams[stream].worked);
        }
      },
      { signal },
    ),
  );
  const load = Promise.all([...writers, follower, ...workers]);
  const allReach = (more) => {
    const goals = streams.map((stream) => stream.acknowledged + more);
    return Promise.race([
      load,
      until(() => streams.every((stream, i) => Math.min(stream.followed.length, stream.worked) >= goals[i])),
    ]);
  };

  for (const node of [1, 2, 3]) {
    await allReach(20);
    await until(() => cluster.hawser('node', 'safe-to-stop', node).then(Boolean, () => false));
    cluster.signal(node, 'SIGSTOP');
    await allReach(20).finally(() => cluster.signal(node, 'SIGCONT'));
    await allReach(100);
    cluster.signal(node, 'SIGKILL');
    await allReach(20);
    await cluster.hawser('cluster', 'start', '--dir', cluster.dir, node);
  }
  writing = false;
  await Promise.all(writers);
  await allReach(0);
  stop.abort();
  await load;

  for (const { name, acknowledged, followed, worked } of streams) {
    const expected = range(acknowledged).map(String);
    assert.deepEqual(ids(await all(bank.events(name))), expected);
    assert.deepEqual(followed, expected);
    assert.equal(worked, acknowledged);
  }
});

import assert from 'node:assert/strict';
import { writeFileSync } from 'node:fs';
import { test } from 'node:test';
import { newId, RawJson, VersionConflictError } from '@hawser/client';
import { all, clientFor, ids, range, run, startCluster, until } from './support/cluster.js';

const cluster = await startCluster(0, 1);
const profile = await cluster.tenant('shop', 4);
const open = async (t) => (await clientFor(t, { profile })).tenant('shop');
const event = (id, type = '') => ({ id: `${id}`, type, data: id });

test('an id is written once, and conflicts are told apart', async (t) => {
  const shop = await open(t);
  const first = await shop.append('once', [event('a'), event('b')], { expectedVersion: 0 });
  assert.deepEqual(first, { version: 2, token: first.token, duplicate: false, written: 2 });
  assert.deepEqual(await shop.append('once', event('b')), { ...first, duplicate: true, written: 0 });
  await assert.rejects(
    shop.append('once', event('c'), { expectedVersion: 1 }),
    (error) => error instanceof VersionConflictError && error.currentVersion === 2,
  );
  await assert.rejects(shop.append('once', { id: 'a', data: 'other' }), { code: 'id_conflict', retryable: false });
  await assert.rejects(shop.append('once', { id: 'big', data: 'x'.repeat(3 << 20) }), { code: 'too_large' });
  await assert.rejects(shop.read('once', { token: 'AAAA' }), { code: 'bad_token' });
  assert.deepEqual(ids((await shop.read('once', { token: first.token })).events), ['a', 'b']);
  assert.match(newId(), /^[0-9a-f]{8}-[0-9a-f]{4}-7[0-9a-f]{3}-[89ab][0-9a-f]{3}-[0-9a-f]{12}$/);
});

test('a lost value lifts no guard, and changes no data', async (t) => {
  const shop = await open(t);
  const refused = (call) => assert.rejects(async () => call(), { code: 'bad_request' }, String(call));
  for (const lost of [undefined, null, NaN, '']) {
    await refused(() => shop.append('lost', event('a'), { expectedVersion: lost }));
    await refused(() => shop.append('lost', { id: lost, data: 1 }));
    await refused(() => shop.append(lost, event('a')));
    await refused(() => shop.read('lost', { token: lost }));
    await refused(() => shop.feed({ stream: lost }));
    await refused(() => shop.feed({ types: lost }));
    await refused(() => shop.positions.save('lost', 'AAAA', { expectedVersion: lost }));
  }
  await refused(() => shop.append('lost', event('a'), { expected_version: 7 }));
  await refused(() => shop.append('lost', event('a'), 7));
  await refused(() => shop.append('lost', { ...event('a'), expectedVersion: 7 }));
  await refused(() => shop.append('\ud800', event('a')));
  await refused(() => shop.feed({ types: [] }));
  await refused(() => shop.feed().follow({ cursor: undefined, start: 'end' }).next());
  await refused(() => new RawJson('1},{"id":"b","data":2'));
  for (const data of [
    undefined,
    { a: NaN },
    [Infinity],
    [undefined],
    new Map(),
    { a: new Set() },
    { a: () => 1 },
    new Date(NaN),
    { a: Buffer.of(1) },
    Promise.resolve(),
  ]) {
    await refused(() => shop.append('lost', { id: 'a', data }));
  }
  assert.equal((await shop.read('lost')).head, 0);
});

test('data comes back unchanged from reads, pages and live feeds', async (t) => {
  const shop = await open(t);
  const stream = '請求/7 +?#%';
  const exact = '{ "a" :\r\n\t12.50, "b":1.000000000000000000001,\n"a":[ ] }';
  const values = [
    null,
    false,
    0,
    -0,
    0.1,
    1e21,
    2 ** 60,
    2n ** 64n,
    -(2n ** 53n),
    Number.MAX_SAFE_INTEGER,
    '',
    '\\',
    '\\"]},',
    '\ud800',
    '😀\u2028\n',
    ' 12345678901234567890',
    [],
    {},
    { events: [{ data: [2n ** 70n, ': 99999999999999999999'] }] },
    JSON.parse('{"__proto__": {"a": 1}}'),
    Buffer.of(),
    Buffer.of(0, 255, 7).subarray(1),
    'é😀\\'.repeat(50_000),
  ];
  const events = [...values, new RawJson(exact)].map((data, i) => ({ id: `"${i}`, data, metadata: { n: 2n ** 65n } }));
  const feed = shop.feed({ stream });
  const live = feed.follow();
  await shop.append(stream, event('first'));
  const { cursor } = (await live.next()).value;
  await shop.append(stream, events);
  const followed = [];
  for await (const batch of live) if (followed.push(...batch.events) >= events.length) break;

  const read = (await shop.read(stream, { from: 2 })).events;
  assert.deepEqual(
    read.slice(0, -1).map((each) => each.data),
    values,
  );
  assert.equal(read.at(-1).dataJson, exact);
  assert.deepEqual([read[0].stream, read[0].id, read[0].metadata], [stream, '"0', { n: 2n ** 65n }]);
  const fed = read.map((each) => ({ ...each, endsAppend: each === read.at(-1) }));
  assert.deepEqual((await feed.page({ cursor })).events, fed);
  assert.deepEqual(followed, fed);
});

test('appends that are not awaited keep their order, and each gets its own result', async (t) => {
  const shop = await open(t);
  const reused = Buffer.alloc(2);
  const results = await Promise.all(range(2500).map((i) => shop.append('order', { id: `${i}`, data: reused.fill(i) })));
  assert.deepEqual(
    results.map((each) => [each.version, each.written]),
    range(2500).map((i) => [i + 1, 1]),
  );
  assert.deepEqual(
    (await all(shop.events('order'))).map((each) => [each.id, each.data[0]]),
    range(2500).map((i) => [`${i}`, i % 256]),
  );
  assert.deepEqual(
    ids(await all(shop.events('order', { direction: 'backward', from: 1500 }))),
    range(1500).map(String).reverse(),
  );

  const together = async (...events) =>
    (await Promise.allSettled(events.map((each) => shop.append('order', each)))).map(
      ({ value, reason }) => reason?.code ?? `${value.version}+${value.written}`,
    );
  const old = (i) => ({ id: `${i}`, data: Buffer.alloc(2, i) });
  assert.deepEqual(await together(event('a'), old(3), old(7), [old(9), event('b')], event('c')), [
    '2501+1',
    '4+0',
    '8+0',
    '2502+1',
    '2503+1',
  ]);
  assert.deepEqual(await together(event('d'), event('e'), event(5), event('e'), event('f')), [
    '2504+1',
    '2505+1',
    'id_conflict',
    '2505+0',
    '2506+1',
  ]);
});

test('streams are listed across pages', async (t) => {
  const shop = await open(t);
  const names = range(1100).map((i) => `list+${i}`);
  await Promise.all(names.map((name) => shop.append(name, event(1))));
  assert.deepEqual(
    await all(shop.streams({ prefix: 'list+' })),
    names.sort().map((name) => ({ name, version: 1 })),
  );
});

test('a receipt verifies', async (t) => {
  const shop = await open(t);
  await shop.append('proven', { id: 'p', data: 2n ** 64n });
  for (const which of [{ id: 'p' }, { version: 1 }]) {
    writeFileSync(cluster.file('receipt.json'), await shop.receipt('proven', which));
    assert.match(await cluster.hawser('verify', 'receipt.json', '--trust', 'trust.root'), /proven/);
  }
});

test('positions move on, are fenced, and can be listed, reset and deleted', async (t) => {
  const shop = await open(t);
  const { positions } = shop;
  await shop.append(
    'marked',
    range(3).map((i) => event(i)),
  );
  const feed = shop.feed({ stream: 'marked' });
  const first = await feed.page({ limit: 1 });
  const second = await feed.page({ limit: 1, cursor: first.cursor });
  assert.deepEqual(await positions.load('a/b'), { cursor: null, version: 0 });
  assert.deepEqual(await positions.save('a/b', second.cursor), { cursor: second.cursor, version: 1 });
  await assert.rejects(positions.save('a/b', first.cursor), VersionConflictError);
  await assert.rejects(positions.save('a/b', second.cursor, { expectedVersion: 0 }), VersionConflictError);
  const status = (await all(positions.list())).find((each) => each.name === 'a/b');
  assert.deepEqual([status.lag, status.stream, status.oldestUnread instanceof Date], [1, 'marked', true]);
  const { cursor } = await positions.reset('a/b', { start: 'beginning' });
  assert.deepEqual(ids((await feed.page({ cursor })).events), ['0', '1', '2']);
  assert.deepEqual([await positions.delete('a/b'), await positions.delete('a/b')], [true, false]);
});

test('the feed of all tenants is filtered, and ends at its signal', async (t) => {
  const admin = await clientFor(t, { profile: cluster.env.HAWSER_PROFILE });
  const feed = admin.feed({ types: ['A&B', 'C'] });
  const stop = new AbortController();
  const seen = [];
  const { cursor } = await feed.page({ start: 'end' });
  const following = (async () => {
    for await (const batch of feed.follow({ cursor, signal: stop.signal })) seen.push(...batch.events);
  })();
  for (const [i, type] of ['A&B', 'C', 'C'].entries()) {
    await admin.tenant('shop').append('all', [event(`other-${i}`), event(i, type)]);
    await until(() => seen.length > i);
  }
  stop.abort();
  await following;
  assert.deepEqual(
    seen.map((each) => `${each.tenant} ${each.id}`),
    ['shop 0', 'shop 1', 'shop 2'],
  );
});

test('a batch whose handler throws comes again, and one that is handled does not', async (t) => {
  const shop = await open(t);
  await shop.append(
    'jobs',
    range(4).map((i) => event(i)),
  );
  const handled = [];
  const shift = (last) => {
    const stop = new AbortController();
    return shop.work(
      'crew',
      async ([job]) => {
        handled.push(job.id);
        last(job, stop);
      },
      { stream: 'jobs', limit: 1, signal: stop.signal },
    );
  };
  await assert.rejects(
    shift((job) => assert.notEqual(job.id, '1', 'no paper')),
    /no paper/,
  );
  await shift((job, stop) => job.id === '2' && stop.abort());
  await shift((_, stop) => stop.abort());
  assert.deepEqual(handled, ['0', '1', '1', '2', '3']);
  const { workers, lag } = (await all(shop.positions.list())).find((each) => each.name === 'crew');
  assert.deepEqual({ workers, lag }, { workers: [], lag: 0 });
});

test('a worker that stops hears that its last batch was not saved', async (t) => {
  const shop = await open(t);
  await shop.append('last', event(1));
  for (const replaced of [true, false]) {
    const stop = new AbortController();
    const onFenced = t.mock.fn();
    const handle = async () => {
      if (replaced) await shop.positions.reset('last', { start: 'beginning' });
      stop.abort();
    };
    await shop.work('last', handle, { stream: 'last', signal: stop.signal, onFenced });
    assert.equal(onFenced.mock.callCount(), replaced ? 1 : 0);
  }
});

test('closing the client, or revoking its key, ends its loops with the cause', async (t) => {
  const { id, key } = JSON.parse(await cluster.hawser('credential', 'create', 'shop', '--json'));
  const endings = {
    closed: (client) => client.close(),
    unauthenticated: () => cluster.hawser('credential', 'revoke', id),
  };
  for (const [code, end] of Object.entries(endings)) {
    const client = await clientFor(t, { profile, key });
    const shop = client.tenant('shop');
    await shop.append(code, event(1));
    let working = false;
    const loops = [
      all(shop.feed({ stream: code }).follow()),
      shop.work(code, () => (working = true), { stream: code }),
    ].map((loop) => assert.rejects(loop, { code }));
    await until(() => working);
    await end(client);
    await (await open(t)).append(code, event(2));
    await Promise.all(loops);
  }
});

test('a CommonJS script gets its answer and ends, though it never closes the client', async () => {
  const script = `require('@hawser/client').connect().then((client) => client.tenant('shop').read('none')).then((page) => console.log(page.head))`;
  assert.equal(
    (await run(process.execPath, ['--input-type=commonjs', '-e', script], { env: cluster.env, timeout: 45_000 }))
      .stdout,
    '0\n',
  );
});

test('a feed keeps to its prefix and times, and says where each append ends', async (t) => {
  const shop = await open(t);
  const marks = (events) => events.map(({ id, endsAppend }) => id + (endsAppend ? '.' : '')).join(' ');
  const large = (id) => ({ id, data: 'x'.repeat(100_000) });
  const used = await shop.usage();
  await shop.append('narrow/1', [event('a'), event('b')]);
  const { token } = await shop.append('wide', event('c'));
  assert.equal((await shop.usage()).eventsAppended, used.eventsAppended + 3);
  const filter = { prefix: 'narrow/', since: new Date(0), until: '9999-01-01T00:00:00+01:00', token };
  const page = await shop.feed(filter).page({ limit: 1 });
  assert.equal(marks(page.events), 'a');
  await assert.rejects(shop.feed().page({ cursor: page.cursor }), { code: 'bad_token' });
  assert.deepEqual((await shop.feed({ until: new Date(0) }).page()).events, []);

  const live = shop.feed({ ...filter, wholeAppends: true }).follow();
  assert.equal(marks((await live.next()).value.events), 'a b.');
  await shop.append('narrow/2', ['d', 'e', 'f'].map(large));
  assert.equal(marks((await live.next()).value.events), 'd e f.');
  await live.return();

  const stop = new AbortController();
  const batches = [];
  const handle = (events) => batches.push(marks(events)) === 2 && stop.abort();
  await shop.work('narrow', handle, { ...filter, wholeAppends: true, limit: 1, signal: stop.signal });
  assert.deepEqual(batches.sort(), ['a b.', 'd e f.']);
});

test('appends that share a batch fail alone', async (t) => {
  const shop = await open(t);
  for (const [round, bad, options, code] of [
    [1, event('b'), { expectedVersion: 5 }, 'version_conflict'],
    [2, { ...event('b'), metadata: [] }, {}, 'bad_request'],
  ]) {
    const results = await Promise.allSettled(
      range(100).map((i) =>
        i === 7 ? shop.append('shared-7', bad, options) : shop.append(`shared-${i}`, event(round)),
      ),
    );
    assert.deepEqual(
      results.map((result) => result.value?.version ?? result.reason.code),
      range(100).map((i) => (i === 7 ? code : round)),
    );
  }
});

test('a batch skips what follows a failure on its stream', async (t) => {
  const results = await (
    await open(t)
  ).appendBatch([
    { stream: 'batch-a', events: event(1), expectedVersion: 3 },
    { stream: 'batch-a', events: event(2) },
    { stream: 'batch-b', events: [event(1), event(2)] },
  ]);
  assert.deepEqual(
    results.map((result) => result.error?.code ?? result.version),
    ['version_conflict', 'skipped', 2],
  );
});

test('an atomic append gives its versions or its conflicts, and its events are found by id', async (t) => {
  const bank = (await clientFor(t, { profile: await cluster.tenant('bank') })).tenant('bank');
  const occurredAt = '2026-03-01T09:30:00.000000001Z';
  const transfer = (id) =>
    bank.appendAtomic([
      { stream: 'a', events: { ...event(id), occurredAt }, expectedVersion: 0 },
      { stream: 'b', events: { ...event(id), occurredAt: new Date(5) } },
      { stream: 'c', expectedVersion: 0 },
    ]);
  const { versions, token } = await transfer('t/1');
  assert.deepEqual(versions, [1, 1, 0]);
  await assert.rejects(transfer('t/2'), { conflicts: [{ stream: 'a', currentVersion: 1 }] });
  await assert.rejects(
    bank.appendAtomic([
      { stream: 'a', events: event(3) },
      { stream: 'b', events: undefined, expectedVersion: 1 },
    ]),
    { code: 'bad_request' },
  );
  assert.equal((await bank.event('a', 't/1', { token })).occurredAtText, occurredAt);
  assert.deepEqual((await bank.event('b', 't/1')).occurredAt, new Date(5));
  assert.equal(await bank.event('b', 't/2'), undefined);
});

test('removed events are never skipped in silence', async (t) => {
  await cluster.hawser('archive', 'set', cluster.file('archive'));
  await cluster.hawser('tenant', 'create', 'private');
  await cluster.hawser('credential', 'create', 'private', '--erase', '--out', 'eraser.profile');
  const tenant = (await clientFor(t, { profile: cluster.file('eraser.profile') })).tenant('private');
  await tenant.append('user', event('u'));
  await tenant.append('log', event('old'));
  await assert.rejects((await open(t)).erase('once'), { code: 'forbidden' });
  const { token, ...erased } = await tenant.erase('user');
  assert.deepEqual(erased, { hadEvents: true, duplicate: false });
  await assert.rejects(tenant.read('user', { token }), { name: 'ErasedError', retryable: false });
  await assert.rejects(tenant.append('user', event('v')), { code: 'erased' });

  const gaps = [{ tenant: 'private', stream: 'user', reason: 'erased' }];
  for await (const batch of tenant.feed({ prefix: 'u' }).follow()) {
    assert.deepEqual([batch.events, batch.gaps], [[], gaps]);
    break;
  }
  const stop = new AbortController();
  const heard = [];
  await tenant.work('group', () => stop.abort(), { signal: stop.signal, onGaps: (some) => heard.push(...some) });
  assert.deepEqual(heard, gaps);

  await cluster.hawser('retention', 'set', 'private', '--prefix', 'log', '--max-age', '1s', '--yes');
  await until(async () => (await tenant.read('log')).firstKept === 2);
  await cluster.hawser('retention', 'clear', 'private', '--prefix', 'log');
  await tenant.append('log', event('new'));
  await assert.rejects(all(tenant.events('log')), { code: 'erased', firstKept: 2 });
  await assert.rejects(tenant.event('log', 'old'), { code: 'erased', firstKept: 2 });
  assert.deepEqual(ids(await all(tenant.events('log', { skipExpired: true }))), ['new']);
  assert.deepEqual(await all(tenant.streams({ prefix: 'u' })), [{ name: 'user', version: 0, erased: true }]);
});

test('white space around a value is stored and read', async (t) => {
  const shop = await open(t);
  const [dataJson, metadataJson] = [' {"a": 1}\n', '{"b": 2} '];
  await shop.append('padded', { id: 'a', data: new RawJson(dataJson), metadata: new RawJson(metadataJson) });
  await shop.append('padded', { id: 'b', data: new RawJson('\t1 ') });
  const { events } = await shop.read('padded');
  assert.deepEqual([events[0].dataJson, events[0].metadataJson, events[1].dataJson], [dataJson, metadataJson, '\t1 ']);
  assert.deepEqual(events[0].data, { a: 1 });

  const largest = `[${'"a",'.repeat(260_000)}0]\n`;
  await shop.append('padded', { id: 'c', data: new RawJson(largest) });
  assert.ok((await shop.event('padded', 'c')).dataJson === largest);
});

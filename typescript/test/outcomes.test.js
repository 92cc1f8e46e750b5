// What the caller is told after replies that a real cluster cannot be made to give on cue.
import assert from 'node:assert/strict';
import { once } from 'node:events';
import { readFileSync } from 'node:fs';
import { request } from 'node:https';
import { syncBuiltinESMExports } from 'node:module';
import { Socket } from 'node:net';
import { text } from 'node:stream/consumers';
import { test } from 'node:test';
import tls from 'node:tls';
import { OutcomeUnknownError } from '@hawser/client';
import { clientFor, ids, startCluster, until } from './support/cluster.js';
import { standIn } from './support/stand-in.js';

const cluster = await startCluster(3, 1);
const EVENT = { id: 'a', data: 1 };
const SAVED = { version: 4, token: 't', duplicate: false, written: 1 };
const saves = ({ reply }) => reply(201, SAVED);
const refuses =
  (...refusal) =>
  ({ refuse }) =>
    refuse(...refusal);
const unclear = {
  'a broken connection': ({ response }) => response.destroy(),
  'a 504': refuses(504, 'outcome_unknown'),
  "a proxy's 502": ({ reply }) => reply(502, '<html>'),
};

const clientOf = (t, nodes, options) =>
  clientFor(t, {
    nodes: nodes.map((node) => node.url),
    key: 'k',
    ca: cluster.file('ca.pem'),
    discover: false,
    ...options,
  });

/** The last step is repeated. */
async function scripted(t, steps, options) {
  const node = await standIn(t, cluster, 1, (call) => (steps[call.count - 1] ?? steps.at(-1))(call));
  const client = await clientOf(t, [node], options);
  return { node, client, tenant: client.tenant('t') };
}

for (const [name, first] of Object.entries(unclear)) {
  test(`after ${name}, only a result or a conflict that cannot pass settles an append`, async (t) => {
    for (const [second, expected] of [
      [saves, SAVED],
      [refuses(409, 'id_conflict'), 'id_conflict'],
      [refuses(409, 'version_conflict', { current_version: 4 }), 'version_conflict'],
      [refuses(409, 'version_conflict', { current_version: 2 }), 'outcome_unknown'],
      [refuses(403, 'frozen'), 'outcome_unknown'],
      [refuses(401, 'unauthenticated'), 'outcome_unknown'],
      [refuses(503, 'disk_full'), 'outcome_unknown'],
    ]) {
      const { node, tenant } = await scripted(t, [first, second]);
      assert.deepEqual(await tenant.append('s', EVENT, { expectedVersion: 3 }).catch((error) => error.code), expected);
      assert.deepEqual(node.requests, [node.requests[0], node.requests[0]]);
    }
  });
}

test('refusals that wrote nothing are retried, and leave a failure definite', async (t) => {
  const { tenant } = await scripted(t, [refuses(503, 'behind'), refuses(429, 'overloaded'), refuses(403, 'frozen')]);
  await assert.rejects(tenant.append('s', EVENT), { code: 'frozen' });
});

test('an append that reached no node fails definitely', async (t) => {
  const client = await clientOf(t, [{ url: `https://127.0.0.1:${Number(new URL(cluster.url(1)).port) + 1}` }], {
    timeoutMs: 300,
  });
  await assert.rejects(client.tenant('t').append('s', EVENT), { code: 'unavailable', retryable: true });
});

test('appends that wait behind an unknown one are not sent', async (t) => {
  const { node, tenant } = await scripted(t, [unclear['a 504'], refuses(403, 'frozen'), saves]);
  const results = await Promise.allSettled([tenant.append('s', EVENT), tenant.append('s', { id: 'b', data: 2 })]);
  assert.deepEqual(
    results.map((result) => result.reason?.code),
    ['outcome_unknown', 'unavailable'],
  );
  assert.equal(node.requests.length, 2);
});

test('an append that was stored in a shared request never fails definitely', async (t) => {
  const duplicate = ({ reply }) => reply(200, { ...SAVED, duplicate: true, written: 0 });
  const { tenant } = await scripted(t, [saves, unclear['a 504'], duplicate, refuses(401, 'unauthenticated')]);
  const results = await Promise.allSettled(['a', 'b', 'c'].map((id) => tenant.append('s', { id, data: 1 })));
  assert.deepEqual(
    results.map((result) => result.reason?.code),
    [undefined, 'outcome_unknown', undefined],
  );
});

test('closing the client leaves an append that was sent unknown', async (t) => {
  const { node, client, tenant } = await scripted(t, [() => {}]);
  const append = tenant.append('s', EVENT);
  await until(() => node.requests.length > 0);
  client.close();
  await assert.rejects(append, OutcomeUnknownError);
});

test('a reset is not repeated, and a save that may have conflicted with itself is unknown', async (t) => {
  const reset = await scripted(t, [unclear['a 504'], saves]);
  await assert.rejects(reset.tenant.positions.reset('p', { start: 'end' }), OutcomeUnknownError);
  const save = await scripted(t, [unclear['a 504'], refuses(409, 'version_conflict', { current_version: 1 })]);
  await assert.rejects(save.tenant.positions.save('p', 'c', { expectedVersion: 0 }), OutcomeUnknownError);
});

test('a call leaves a node that freezes, or that answers only its probes', async (t) => {
  // A save is never at two nodes at once, so only the probes can move it.
  const cases = [
    [true, (tenant) => tenant.positions.save('p', 'c')],
    [false, (tenant) => tenant.append('s', EVENT)],
  ];
  for (const [freezes, call] of cases) {
    let asked = 0;
    const nodes = await Promise.all(
      [0, 1].map((i) =>
        standIn(t, cluster, 1, (request) => (asked++ === 0 ? (nodes[i].frozen = freezes) : saves(request))),
      ),
    );
    assert.deepEqual(await call((await clientOf(t, nodes)).tenant('t')), SAVED);
    assert.ok(nodes.every((node) => node.requests.length > 0));
  }
});

test('a follower resumes after the last whole message, and goes on accepting a loss', async (t) => {
  const event = (id) => `{"tenant":"t","stream":"s","version":1,"id":"${id}","data":1}`;
  const { node, tenant } = await scripted(t, [
    ({ reply }) => reply(200, { events: [], cursor: 'c0', more: false }),
    ({ response }) =>
      response.write(`id: c1\ndata: ${event('a')}\n\nid: c2\ndata: ${event('b')}\n`, () => response.socket.end()),
    ({ reply }) => reply(200, `{"events":[${event('b')}],"cursor":"c2","more":false}`),
  ]);
  const seen = [];
  for await (const batch of tenant.feed().follow({ cursor: 'old', acceptLoss: true })) {
    if (seen.push([...ids(batch.events), batch.cursor]) === 2) break;
  }
  assert.deepEqual(seen, [
    ['a', 'c1'],
    ['b', 'c2'],
  ]);
  assert.deepEqual(
    node.requests.map(({ url }) => url.replace(/.*\?|&limit.*/g, '')),
    ['cursor=old&accept_loss=true', 'cursor=c0&accept_loss=true', 'cursor=c1&accept_loss=true'],
  );
});

test('a worker hears no verdict on an empty batch, which it would take for that of the batch before', async (t) => {
  const stop = new AbortController();
  const heard = [];
  const turn =
    (events, fenced) =>
    ({ reply }) =>
      reply(200, { events, ticket: 't', fenced, trouble: null });
  const { tenant } = await scripted(t, [
    turn([EVENT], false),
    turn([], false),
    turn([{ ...EVENT, id: 'b' }], true),
    turn([], true),
    () => stop.abort(),
    ({ reply }) => reply(200, { fenced: true }),
  ]);
  await tenant.work('g', (events) => heard.push(...ids(events)), {
    signal: stop.signal,
    onFenced: () => heard.push('fenced'),
  });
  assert.deepEqual(heard, ['a', 'b', 'fenced']);
});

test("a save's first try, arriving after a reset, does not undo it", async (t) => {
  const real = (await clientFor(t, { profile: await cluster.tenant('t', 1) })).tenant('t');
  await real.append('s', EVENT);
  const { cursor } = await real.feed().page();
  const { key } = JSON.parse(await cluster.hawser('credential', 'create', 't', '--json'));
  const [{ http }] = JSON.parse(readFileSync(cluster.file('cluster.json'))).nodes;
  const passOn = async ({ url, body, response: { req }, reply }) => {
    const headers = { ...req.headers, host: new URL(http).host };
    const options = { method: req.method, headers, ca: readFileSync(cluster.file('ca.pem')) };
    const [answer] = await once(request(http + url, options).end(body), 'response');
    reply(answer.statusCode, await text(answer));
    return answer.statusCode;
  };
  let late;
  const { tenant } = await scripted(t, [(call) => (late = call).response.destroy(), passOn], { key });
  await tenant.positions.save('p', cursor);
  const reset = await real.positions.reset('p', { start: 'beginning' });
  assert.equal(await passOn(late), 200);
  assert.deepEqual(await real.positions.load('p'), reset);

  // Nor does that of a call which ended as unknown, once its caller has saved the same cursor or a later one.
  await real.append('s', { id: 'b', data: 2 });
  const later = (await real.feed().page()).cursor;
  for (const [next, namesVersion] of [[cursor], [later], [later, true]]) {
    const steps = [(call) => (late = call).response.destroy(), refuses(503, 'disk_full'), passOn];
    const { client } = await scripted(t, steps, { key });
    await assert.rejects(client.tenant('t').positions.save('p', cursor), OutcomeUnknownError);
    const options = namesVersion ? { expectedVersion: (await real.positions.load('p')).version } : {};
    assert.equal((await client.tenant('t').positions.save('p', next, options)).cursor, next);
    const again = await real.positions.reset('p', { start: 'beginning' });
    await passOn(late);
    assert.deepEqual(await real.positions.load('p'), again);
  }
});

const problem = (status, code) => ({ status, code, detail: code });
const gives =
  (...results) =>
  ({ reply }) =>
    reply(200, { results });
const THREE = ['s', 's', 'other'].map((stream, i) => ({ stream, events: { id: `${i}`, data: 1 } }));

test("a batch's failures are retried in order, and are definite only if no try may have written", async (t) => {
  const [unknown, skipped, saved] = [
    problem(504, 'outcome_unknown'),
    problem(424, 'skipped'),
    { status: 201, ...SAVED },
  ];
  for (const [steps, expected, sent] of [
    [[gives(unknown, skipped, saved), saves], [4, 4, 4], '012 0 1'],
    [[gives(unknown, skipped, saved), refuses(403, 'frozen')], ['outcome_unknown', 'skipped', 4], '012 0'],
    [[gives(unknown, unknown, saved), refuses(403, 'frozen')], ['outcome_unknown', 'outcome_unknown', 4], '012 0'],
    [
      [unclear['a 504'], gives(problem(403, 'frozen'), skipped, saved)],
      ['outcome_unknown', 'outcome_unknown', 4],
      '012 012',
    ],
    [[unclear['a 504'], gives(problem(409, 'id_conflict'), skipped, saved)], ['id_conflict', 'skipped', 4], '012 012'],
  ]) {
    const { node, tenant } = await scripted(t, steps);
    assert.deepEqual(
      (await tenant.appendBatch(THREE)).map((result) => result.error?.code ?? result.version),
      expected,
    );
    assert.equal(node.requests.map(({ body }) => body.match(/(?<="id":")\d/g).join('')).join(' '), sent);
  }
});

test('a try that is still out can get past a version conflict, but not past an id conflict', async (t) => {
  const appends = [{ expectedVersion: 0 }, {}, {}].map((guard, i) => ({
    stream: 's',
    ...guard,
    events: { id: `${i}`, data: 1 },
  }));
  const skipped = problem(424, 'skipped');
  for (const [earlier, code, later] of [
    [[], 'version_conflict', 'skipped'],
    [[unclear['a 504']], 'version_conflict', 'outcome_unknown'],
    [[unclear['a 504']], 'id_conflict', 'skipped'],
  ]) {
    const { tenant } = await scripted(t, [
      ...earlier,
      gives({ ...problem(409, code), current_version: 1 }, skipped, skipped),
    ]);
    assert.deepEqual(
      (await tenant.appendBatch(appends)).map((result) => result.error.code),
      [code, later, later],
    );
  }
});

test('a skipped append is retryable if the one before it is', async (t) => {
  const [skipped, saved] = [problem(424, 'skipped'), { status: 201, ...SAVED }];
  for (const [first, retryable] of [
    [problem(504, 'outcome_unknown'), true],
    [problem(409, 'id_conflict'), false],
  ]) {
    const { tenant } = await scripted(t, [gives(first, skipped, saved), refuses(403, 'frozen')]);
    const [, { error }] = await tenant.appendBatch(THREE);
    assert.deepEqual([error.code, error.retryable], ['skipped', retryable]);
  }
});

test('an older node takes appends one by one, and its 404 does not say that an event is missing', async (t) => {
  const { tenant } = await scripted(t, [
    (call) => (call.url.endsWith('/events') ? saves(call) : call.refuse(404, 'not_found')),
  ]);
  assert.deepEqual(await Promise.all(['a', 'b'].map((stream) => tenant.append(stream, EVENT))), [SAVED, SAVED]);
  await assert.rejects(tenant.event('a', 'a'), { code: 'not_found' });
});

test('no later append is sent until one that ended as unknown is settled', async (t) => {
  const full = refuses(503, 'disk_full');
  const { node, tenant } = await scripted(t, [unclear['a 504'], full, full, full, saves]);
  await assert.rejects(tenant.append('s', EVENT), OutcomeUnknownError);
  await assert.rejects(tenant.append('s', { id: 'b', data: 2 }), { code: 'unavailable' });
  await assert.rejects(tenant.append('s', EVENT), OutcomeUnknownError);
  await tenant.append('s', { id: 'c', data: 3 });
  await tenant.append('s', { id: 'd', data: 4 });
  assert.equal(node.requests.map(({ body }) => JSON.parse(body).events[0].id).join(''), 'aaaaacd');
});

test('a bigint keeps its digits though every bigint has a toJSON', async (t) => {
  BigInt.prototype.toJSON = function () {
    return Number(this);
  };
  t.after(() => delete BigInt.prototype.toJSON);
  const { node, tenant } = await scripted(t, [saves]);
  await tenant.append('s', { id: 'a', data: [9007199254740993n] });
  assert.match(node.requests[0].body, /\[9007199254740993]/);
});

test('skipExpired goes on from the first version that is kept', async (t) => {
  const { node, tenant } = await scripted(t, [
    refuses(410, 'erased', { first_kept: 9 }),
    ({ reply }) => reply(200, { events: [], next: null, head: 8, token: 't' }),
  ]);
  assert.ok((await tenant.events('s', { from: 2, skipExpired: true }).next()).done);
  assert.match(node.requests[1].url, /from=9/);
});

test('a follower accepts a loss in every request, and in the middle of a stream', async (t) => {
  const page =
    (more) =>
    ({ reply }) =>
      reply(200, { events: [], cursor: 'c', more });
  const lost = ({ reply }) => reply(200, 'event: problem\ndata: {"code":"lost_in_restore","detail":""}\n\n');
  const { node, tenant } = await scripted(t, [page(true), page(false), lost, refuses(403, 'forbidden')]);
  await assert.rejects(tenant.feed().follow({ acceptLoss: true }).next(), { code: 'forbidden' });
  for (const { url } of node.requests) assert.match(url, /accept_loss=true/);
});

test('an idle worker ends without an error though it cannot leave', async (t) => {
  const stop = new AbortController();
  const idle = ({ reply }) => reply(200, { events: [], ticket: 't', fenced: false, trouble: null });
  const { node, tenant } = await scripted(t, [idle, refuses(503, 'disk_full')]);
  await tenant.work('g', assert.fail, { signal: stop.signal, onTrouble: () => stop.abort() });
  assert.match(node.requests.at(-1).url, /leave/);
});

test('an unknown append is not sent past the loss of those before it', async (t) => {
  const conflict = (version) => refuses(409, 'version_conflict', { current_version: version });
  const kept = ({ reply }) => reply(200, { events: [] });
  const mayNotRead = refuses(403, 'forbidden');
  const cases = [
    [[kept, saves], 'token b@4 a'],
    [[refuses(410, 'lost_in_restore')], 'token a'],
    [[kept, conflict(7)], 'token b@4 b a'],
    [[mayNotRead, conflict(2)], 'token b@4 a'],
    [[mayNotRead, conflict(7)], 'token b@4 b a'],
  ];
  for (const [steps, expected] of cases) {
    const { node, tenant } = await scripted(t, [saves, unclear['a 504'], refuses(503, 'disk_full'), ...steps, saves]);
    await tenant.append('s', EVENT);
    await assert.rejects(tenant.append('s', { id: 'b', data: 2 }), OutcomeUnknownError);
    await tenant.append('s', EVENT);
    const sent = node.requests.slice(3).map(({ url, body }) => {
      if (url.includes('token=t')) return 'token';
      const { events, expected_version } = JSON.parse(body);
      return events[0].id + (expected_version ? `@${expected_version}` : '');
    });
    assert.equal(sent.join(' '), expected);
  }
});

test('an unknown append does not wait for the archive', async (t) => {
  const node = await standIn(t, cluster, 1, (call) => {
    if (call.url.includes('token')) return call.refuse(503, 'disk_full', { detail: 'this needs the archive' });
    return ([unclear['a 504'], refuses(503, 'disk_full')][call.count - 2] ?? saves)(call);
  });
  const tenant = (await clientOf(t, [node])).tenant('t');
  await tenant.append('s', EVENT);
  await assert.rejects(tenant.append('s', { id: 'b', data: 2 }), OutcomeUnknownError);
  assert.deepEqual(await tenant.append('s', { id: 'c', data: 3 }), SAVED);
  assert.equal(JSON.parse(node.requests.at(-2).body).expected_version, SAVED.version);
});

test('an unknown append is sent again only in its own history, though no success is remembered', async (t) => {
  const moved = (history) => refuses(410, 'lost_in_restore', { history });
  const unknown = [unclear['a 504'], refuses(503, 'disk_full')];
  const cases = [
    [[...unknown], 'b1 b1 b1 a1'],
    [[...unknown, moved(7), moved(7)], 'b1 b1 b1 a1 a7'],
    [[...unknown, unclear['a 504'], moved(7), moved(7)], 'b1 b1 b1 b1 a1 a7'],
    [[moved(7), ...unknown], 'b1 b7 b7 b7 a7'],
    [[unclear['a 504'], moved(7), refuses(503, 'disk_full'), moved(9), moved(9)], 'b1 b1 b7 b7 a1 a9'],
  ];
  for (const [steps, expected] of cases) {
    const { node, tenant } = await scripted(t, [...steps, saves]);
    await assert.rejects(tenant.append('s', { id: 'b', data: 2 }), OutcomeUnknownError);
    assert.deepEqual(await tenant.append('s', EVENT), SAVED);
    const sent = node.requests.map(({ body, history }) => JSON.parse(body).events[0].id + history);
    assert.equal(sent.join(' '), expected);
  }
});

// A known bug. The test fails once it is gone.
test('below level 5, an unknown append goes ahead of the repeats if no success is remembered', async (t) => {
  // Like such a node, this one takes an append whichever history it names.
  const { node, tenant } = await scripted(t, [unclear['a 504'], refuses(503, 'disk_full'), saves]);
  await assert.rejects(tenant.append('s', { id: 'b', data: 2 }), OutcomeUnknownError);
  // Here a recovery loses a, which an earlier process had stored. No reply to a plain append would show that.
  await tenant.append('s', EVENT);
  const sent = node.requests.slice(2).map(({ body }) => JSON.parse(body));
  assert.deepEqual(
    sent.map(({ events, expected_version }) => [events[0].id, expected_version]),
    [
      ['b', undefined],
      ['a', undefined],
    ],
  );
});

test('appends learn the history of each shard from a refusal, and share batches by it', async (t) => {
  const node = await standIn(t, cluster, 1, ({ url, body, history, reply }) => {
    const result = (stream) =>
      history === (stream < 'c' ? '1' : '7')
        ? { status: 201, ...SAVED }
        : { status: 410, code: 'lost_in_restore', detail: '', history: stream < 'c' ? 1 : 7 };
    const { appends } = JSON.parse(body);
    if (appends) return reply(200, { results: appends.map(({ stream }) => result(stream)) });
    const { status, ...only } = result(url.split('/')[5]);
    reply(status, only);
  });
  const tenant = (await clientOf(t, [node])).tenant('t');
  for (const expected of ['17', '17']) {
    const results = await Promise.all([...'abcd'].map((stream) => tenant.append(stream, EVENT)));
    assert.deepEqual(results, Array(4).fill(SAVED));
    const histories = node.requests.splice(0).map(({ history }) => history);
    assert.equal(histories.sort().join(''), expected);
  }
});

test('a name whose addresses are too distant for Node.js to wait for gets more time', async (t) => {
  const roundTripMs = 600;
  const { connect } = tls;
  const dial = t.mock.method(tls, 'connect', (options) => {
    if (options.autoSelectFamilyAttemptTimeout > roundTripMs) return connect(options);
    const attempts = ['ETIMEDOUT', 'ENETUNREACH'].map((code) => Object.assign(new Error(code), { code }));
    return new Socket().destroy(new AggregateError(attempts));
  });
  syncBuiltinESMExports();
  t.after(() => {
    dial.mock.restore();
    syncBuiltinESMExports();
  });
  const node = await standIn(t, cluster, 1, saves);
  const client = await clientOf(t, [{ url: node.url.replace('127.0.0.1', 'localhost') }]);
  assert.deepEqual(await client.tenant('t').append('s', EVENT), SAVED);
});

test('a follower leaves a node that says it cannot read a shard', async (t) => {
  let cutOff;
  const nodes = await Promise.all(
    [0, 1].map((i) =>
      standIn(t, cluster, 1, ({ url, reply, response }) => {
        if (url.includes('limit')) return reply(200, { events: [], cursor: 'c0', more: false });
        cutOff ??= i;
        if (cutOff !== i) return response.write('id: c1\ndata: {"stream":"s","version":1,"id":"a","data":1}\n\n');
        const remarks = setInterval(() => response.write(': retrying a shard\n\n'), 100);
        response.once('close', () => clearInterval(remarks));
      }),
    ),
  );
  const troubles = [];
  const feed = (await clientOf(t, nodes)).tenant('t').feed();
  const signal = AbortSignal.timeout(60_000);
  const batches = feed.follow({ signal, onTrouble: (error) => troubles.push(error.code) });
  assert.deepEqual(ids((await batches.next()).value.events), ['a']);
  assert.equal(troubles[0], 'unavailable');
  await batches.return();
});

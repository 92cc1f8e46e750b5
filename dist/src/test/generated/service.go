// Makes every call through OpenAPI Generator's Go client.
package main

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"time"

	hawser "github.com/GIT_USER_ID/GIT_REPO_ID"
)

const tenant, stream = "go", "請求/7 +"

func main() {
	config := hawser.NewConfiguration()
	config.Servers = hawser.ServerConfigurations{{URL: os.Getenv("URL")}}
	api := hawser.NewAPIClient(config).DefaultAPI
	signup := as(os.Getenv("PROVISIONER"))
	own := as(ok(api.CreateTenant(signup).NewTenant(*hawser.NewNewTenant(tenant)).Execute()).Key)
	streams(own, api)
	feeds(own, api)

	several(own, api)
	same(9000000, ok(api.SetQuota(signup, tenant).Quota(hawser.Quota{Quota: 9000000}).Execute()).Quota)
	same("[]", ok(api.Freeze(signup, tenant).Execute()).Unconfirmed)
	same("[]", ok(api.Unfreeze(signup, tenant).Execute()).Unconfirmed)
	second := ok(api.CreateCredential(signup, tenant).NewCredential(hawser.NewCredential{}).Execute()).Credential
	same("[]", ok(api.RevokeCredential(signup, second).Execute()).Unconfirmed)
	same(os.Getenv("URL"), ok(api.ListNodes(own).Execute()).Nodes[0].Http)
	same("alive\nready\n", ok(api.Health(own).Execute())+ok(api.Readiness(own).Execute()))
	same("#", ok(api.Metrics(own).Execute())[:1])
}

func several(own context.Context, api *hawser.DefaultAPIService) {
	when := time.Unix(1772357400, 0).UTC()
	used := hawser.NewEvent{Id: hawser.PtrString("u/1"), Data: 1, OccurredAt: &when}
	body := hawser.Appends{Appends: []hawser.StreamAppend{{Stream: "m", Events: []hawser.NewEvent{used}}}}
	same(1, ok(api.AppendAtomic(own, tenant).Appends(body).Execute()).Versions[0])
	same(200, ok(api.AppendBatch(own, tenant).Appends(body).Execute()).Results[0].Status)
	same(true, ok(api.FindEvent(own, tenant, "m", "u/1").Execute()).OccurredAt.Equal(when))
}

func streams(own context.Context, api *hawser.DefaultAPIService) {
	data := map[string]any{"cents": 12}
	paid := hawser.NewEvent{Id: hawser.PtrString("a"), Type: hawser.PtrString("Paid"), Data: data, Metadata: data}
	first := api.Append(own, tenant, stream).Append(hawser.Append{Events: []hawser.NewEvent{paid}})
	same(false, ok(first.Execute()).Duplicate)
	same(true, ok(first.Execute()).Duplicate)
	binary := api.Append(own, tenant, stream).Append(hawser.Append{
		ExpectedVersion: hawser.PtrInt64(1), Events: []hawser.NewEvent{{DataBase64: hawser.PtrString("AP8=")}}})
	token := ok(binary.Execute()).Token
	_, _, conflict := binary.Execute()
	same(2, *conflict.(*hawser.GenericOpenAPIError).Model().(hawser.Problem).CurrentVersion)
	page := ok(api.Read(own, tenant, stream).Token(token).Execute())
	same([]any{data, data, "AP8="}, []any{page.Events[0].Data, page.Events[0].Metadata, *page.Events[1].DataBase64})
	line := `{"tenant": "go", "stream": "z", "id": "é", "data": 1}`
	same(1, ok(api.ImportEvents(own).Body(line).Execute()).Written)
	same(stream, ok(api.ListStreams(own, tenant).Prefix(stream).Execute()).Streams[0].Name)
	receipt, err := json.Marshal(ok(api.Receipt(own, tenant, "z").Id("é").Execute()))
	same(nil, err)
	same(nil, os.WriteFile(tenant+".receipt", receipt, 0o600))
}

func feeds(own context.Context, api *hawser.DefaultAPIService) {
	feed := ok(api.TenantFeed(own, tenant).Execute())
	same(3, len(feed.Events))
	same(1, len(ok(api.StreamFeed(own, tenant, stream).Type_([]string{"Paid", "Void"}).Execute()).Events))
	same(1, len(ok(api.AllTenantsFeed(as(os.Getenv("ADMIN"))).Limit(1).Execute()).Events))
	same("", ok(api.LoadPosition(own, tenant, "p").Execute()).GetCursor())
	save := hawser.SavePosition{Cursor: feed.Cursor}
	same(1, ok(api.SavePosition(own, tenant, "p").SavePosition(save).Execute()).Version)
	same(2, ok(api.ResetPosition(own, tenant, "p").Start("beginning").Execute()).Version)
	same(3, ok(api.ListPositions(own, tenant).Execute()).Positions[0].GetLag())
	same(true, ok(api.DeletePosition(own, tenant, "p").Execute()).Deleted)
	batch := ok(api.NextBatch(own, tenant, "g").Ticket(hawser.Ticket{}).Execute())
	same(3, len(batch.Events))
	ticket := hawser.Ticket{}
	ticket.SetTicket(batch.Ticket)
	ok(api.LeaveGroup(own, tenant, "g").Ticket(ticket).Execute())
	same(0, len(ok(api.NextBatch(own, tenant, "g").Ticket(hawser.Ticket{}).Wait(0).Execute()).Events))
}

func as(key string) context.Context {
	return context.WithValue(context.Background(), hawser.ContextAccessToken, key)
}

func ok[T any](value T, _ any, err error) T {
	same(nil, err)
	return value
}

func same(expected, got any) {
	if fmt.Sprint(expected) != fmt.Sprint(got) {
		panic(fmt.Sprint("expected ", expected, ", not ", got))
	}
}

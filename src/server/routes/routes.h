// The handlers of the client API, one for each row of docs/guide/http-api.md. For the node's thread
// only.
#pragma once

#include "server/http/listing.h"

namespace chunkwise::routes {

// cluster_routes.cpp
Task<HttpResponse> health(ApiCall& call);
Task<HttpResponse> live_nodes(ApiCall& call);
Task<HttpResponse> status(ApiCall& call);
Task<HttpResponse> node_counters(ApiCall& call);
Task<HttpResponse> drain(ApiCall& call);
Task<HttpResponse> maintenance(ApiCall& call);
Task<HttpResponse> can_stop(ApiCall& call);
Task<HttpResponse> finish_upgrade(ApiCall& call);
Task<HttpResponse> trust_disks(ApiCall& call);
// As in server/api/cluster_name.h.
std::string cluster_name(const ApiContext& context);

// table_routes.cpp
Json describe_table(const Layout& layout, const TableInfo& table);
// Those that the user may read.
Task<> add_tables(const ApiCall& call, Listing& listing);
Task<HttpResponse> list_tables(ApiCall& call);
Task<HttpResponse> create_table(ApiCall& call);
Task<HttpResponse> show_table(ApiCall& call);
Task<HttpResponse> drop_table(ApiCall& call);
Task<HttpResponse> show_draft(ApiCall& call);
Task<HttpResponse> publish_draft(ApiCall& call);
Task<HttpResponse> discard_draft(ApiCall& call);

// loss_routes.cpp
Task<HttpResponse> list_lost_ranges(ApiCall& call);
Task<HttpResponse> give_up_ranges(ApiCall& call);
Task<HttpResponse> refill(ApiCall& call);

// schema_routes.cpp
Json describe_retention(const TableInfo& table);
Task<HttpResponse> add_column(ApiCall& call);
Task<HttpResponse> set_retention(ApiCall& call);
Task<HttpResponse> show_retention(ApiCall& call);
Task<HttpResponse> clear_retention(ApiCall& call);

// backup_routes.cpp
Task<HttpResponse> begin_backup(ApiCall& call);
Task<HttpResponse> export_page(ApiCall& call);
Task<HttpResponse> list_cuts(ApiCall& call);
Task<HttpResponse> save_layer(ApiCall& call);
Task<HttpResponse> restore_page(ApiCall& call);
Task<HttpResponse> cut_table(ApiCall& call);
Task<HttpResponse> import_page(ApiCall& call);

// stream_routes.cpp
Task<std::map<StreamId, StreamInfo>> ask_streams(const ApiCall& call, Time deadline);
// Those whose tables the user may read.
Task<> add_streams(const ApiCall& call, std::map<StreamId, StreamInfo> streams, Listing& listing);
Task<HttpResponse> list_streams(ApiCall& call);
Task<HttpResponse> add_stream(ApiCall& call);
Task<HttpResponse> change_stream(ApiCall& call);
Task<HttpResponse> remove_stream(ApiCall& call);
Task<HttpResponse> note_stream_end(ApiCall& call);
Task<HttpResponse> skip_in_stream(ApiCall& call);

// write_routes.cpp
Task<HttpResponse> write(ApiCall& call);
Task<HttpResponse> update(ApiCall& call);
Task<HttpResponse> delete_keys(ApiCall& call);
Task<HttpResponse> presplit(ApiCall& call);
Task<HttpResponse> stage(ApiCall& call);
Task<HttpResponse> show_load(ApiCall& call);
Task<HttpResponse> commit(ApiCall& call);
Task<HttpResponse> abandon(ApiCall& call);

// erase_routes.cpp
Task<HttpResponse> delete_prefix(ApiCall& call);
Task<HttpResponse> purge(ApiCall& call);
Task<HttpResponse> show_purge(ApiCall& call);

// tag_routes.cpp
Task<Json> describe_tags(ApiContext& context);
Task<HttpResponse> list_tags(ApiCall& call);
Task<HttpResponse> add_tag(ApiCall& call);
Task<HttpResponse> remove_tag(ApiCall& call);

// read_routes.cpp
Task<HttpResponse> get(ApiCall& call);
Task<HttpResponse> scan(ApiCall& call);
Task<HttpResponse> count(ApiCall& call);
Task<HttpResponse> latest_snapshot(ApiCall& call);

// job_routes.cpp
Task<HttpResponse> run_job(ApiCall& call);
Task<HttpResponse> list_jobs(ApiCall& call);
Task<HttpResponse> show_job(ApiCall& call);
Task<HttpResponse> job_result(ApiCall& call);
Task<HttpResponse> job_shares(ApiCall& call);
Task<HttpResponse> cancel_job(ApiCall& call);
Inquiry listing_asked_for(const ApiCall& call, Topic topic);

// audit_routes.cpp
Task<HttpResponse> read_audit(ApiCall& call);

// user_backup_routes.cpp
Task<> list_users_for_backup(const ApiCall& call, Listing& backup);
Task<HttpResponse> import_users(ApiCall& call);

// user_routes.cpp
Json describe_account(const Account& account);
Json describe_user(const Layout& layout, const UserInfo& user);
Task<HttpResponse> list_users(ApiCall& call);
Task<HttpResponse> add_user(ApiCall& call);
Task<HttpResponse> remove_user(ApiCall& call);
Task<HttpResponse> add_token(ApiCall& call);
Task<HttpResponse> revoke_token(ApiCall& call);
Task<HttpResponse> bind_account(ApiCall& call);
Task<HttpResponse> set_group(ApiCall& call);
Task<HttpResponse> grant(ApiCall& call);

// monitor_routes.cpp
Task<HttpResponse> ready(ApiCall& call);
Task<HttpResponse> metrics(ApiCall& call);
Task<HttpResponse> vitals(ApiCall& call);
Task<HttpResponse> usage(ApiCall& call);
Task<HttpResponse> web_file(ApiCall& call);

}  // namespace chunkwise::routes

#include "codegen/emit/built.h"

#include "codegen/emit/emitters.h"
#include "machine/builtins.h"
#include "machine/helpers.h"
#include "program/operations.h"

namespace chunkwise::codegen {
namespace {

// A helper's answer about a kBuilt in memory, asked only once if that never changes.
Wire ask_about(Flow& f, Ref built, llvm::function_ref<Wire(Wire tag, Wire word)> ask) {
  const Ref root = built->root();
  if (!root->invariant) return ask(built->tag, built->payload);
  return f.hoist([&] {
    return ask(root->unchecked_tag != nullptr ? root->unchecked_tag : root->tag, f.as_word(root));
  });
}

Wire part_of(Flow& f, Ref built, BuiltForm form, int part) {
  const Wire word = ask_about(f, built, [&](Wire tag, Wire address) {
    return f.call("built_part",
                  {f.frame(), f.word(static_cast<int64_t>(form)), tag, address, f.word(part)});
  });
  f.guard(f.CreateICmpNE(word, f.word(kFailedWord)));
  return word;
}

// `fold` is null for a time in UTC.
Wire zone_entry(Flow& f, Ref zone, Wire micros, Wire fold) {
  const auto ask = [&] {
    const Wire reading = fold == nullptr
                             ? f.word(static_cast<int64_t>(Reading::kUtc))
                             : f.CreateAdd(fold, f.word(static_cast<int64_t>(Reading::kWall)));
    return f.integer(f.call_checked("zone_entry", {f.frame(), zone->payload, reading, micros}));
  };
  if (!zone->root()->invariant) return ask()->payload;
  const Wire tables = ask_about(f, zone, [&](Wire tag, Wire address) {
    return f.at(f.call("zone_tables", {f.frame(), tag, address}), 0);
  });
  const Wire slot = f.CreateLShr(micros, kZoneSlotBits);
  const Wire place =
      f.CreateAdd(f.CreateAnd(slot, kZoneSlots - 1), f.word(fold == nullptr ? 0 : kZoneSlots));
  const Wire entry = f.load_word(f.element(tables, place, sizeof(int64_t)));
  f.reads.gathers[entry] = {tables, place};
  const Wire known = f.both(f.CreateICmpULT(slot, f.word(kZoneSlots)), f.CreateIsNotNull(entry));
  return f.choose(known, [&] { return f.integer(entry); }, ask, Odds::kLikely)->payload;
}

Ref in_zone(Flow& f, Ref zone, Flow::Path in_utc, llvm::function_ref<Ref(Ref)> elsewhere) {
  return f.split(f.expect(f.boxed(zone), Tag::kBuilt | Tag::kLibrary), {Tag::kBuilt}, [&](Ref one) {
    if (one->is(Tag::kBuilt)) return elsewhere(one);
    const auto is_named = [&](const char* name) {
      if (one->constant.bound()) return static_cast<Wire>(f.getInt1(one->constant.text() == name));
      return f.CreateICmpEQ(one->payload, f.literal(Value::library(name))->payload);
    };
    f.guard(f.either(is_named("datetime.timezone.utc"), is_named("datetime.UTC")));
    return in_utc();
  });
}

// A kBuilt in memory is taken for whatever it meets.
bool may_have_form(Ref value, BuiltForm form) {
  return has_form(value, form) || (value->is(Tag::kBuilt) && !value->spread);
}

bool are_zoned(Ref left, Ref right) {
  const auto meets = [](Ref a, Ref b) {
    return (a->is(Tag::kTimestamp) || has_form(a, BuiltForm::kZoned)) &&
           may_have_form(b, BuiltForm::kZoned);
  };
  return meets(left, right) || meets(right, left);
}

}  // namespace

bool has_form(Ref value, BuiltForm form) {
  return value->is_spread(Tag::kBuilt) && value->spread->number == static_cast<int64_t>(form);
}

Ref spread_built(Flow& f, BuiltForm form, Refs parts) {
  return f.aggregate({Tag::kBuilt, static_cast<int64_t>(form)}, std::move(parts));
}

Ref opened(Flow& f, Ref built, BuiltForm form) {
  if (has_form(built, form)) return built;
  built = f.boxed(built);
  Refs parts;
  for (int i = 0; i < parts_of(form); ++i) {
    parts.push_back(f.make({form == BuiltForm::kZoned && i == kZonePart ? Tag::kBuilt : Tag::kInt},
                           part_of(f, built, form, i)));
  }
  // A part that could not be had is not an address, which the prologue must not follow.
  if (form == BuiltForm::kZoned && built->root()->invariant) {
    Operand zone = *parts[kZonePart];
    zone.invariant = true;
    zone.unchecked_tag = f.hoist([&] {
      return f.CreateSelect(f.CreateICmpEQ(zone.payload, f.word(kFailedWord)), f.word(Tag::kFailed),
                            zone.tag);
    });
    parts[kZonePart] = f.keep(std::move(zone));
  }
  return spread_built(f, form, std::move(parts));
}

Ref at_instant(Flow& f, Wire utc, Ref zone) {
  const auto in_utc = [&] { return f.make({Tag::kTimestamp}, utc); };
  return in_zone(f, zone, in_utc, [&](Ref built) {
    const Wire entry = zone_entry(f, built, utc, nullptr);
    const Wire wall = f.CreateAdd(utc, f.CreateAShr(entry, kZoneOffsetShift));
    const Wire fold = f.CreateAnd(f.CreateLShr(entry, 1), 1);
    return spread_built(f, BuiltForm::kZoned, {f.integer(wall), f.integer(fold), built});
  });
}

Ref at_wall_time(Flow& f, Wire wall, Wire fold, Ref zone) {
  const auto in_utc = [&] {
    f.guard(f.CreateIsNull(fold));
    return f.make({Tag::kTimestamp}, wall);
  };
  return in_zone(f, zone, in_utc, [&](Ref built) {
    const Wire is_zone = ask_about(
        f, built, [&](Wire tag, Wire address) { return f.call("is_zone", {tag, address}); });
    f.guard(f.CreateIsNotNull(is_zone));
    return spread_built(f, BuiltForm::kZoned, {f.integer(wall), f.integer(fold), built});
  });
}

Wire utc_of(Flow& f, Ref moment) {
  if (moment->is(Tag::kTimestamp)) return moment->payload;
  if (!moment->spread) return part_of(f, moment, BuiltForm::kZoned, kUtcPart);
  const Refs& parts = moment->items;
  const Wire wall = parts[kWallPart]->payload;
  const Wire entry = zone_entry(f, parts[kZonePart], wall, parts[kFoldPart]->payload);
  return f.CreateSub(wall, f.CreateAShr(entry, kZoneOffsetShift));
}

// Within one zone, Python goes by the wall clock.
Wire zoned_difference(Flow& f, Ref left, Ref right) {
  if (!are_zoned(left, right)) return nullptr;
  const auto by_instants = [&] {
    const Wire later = utc_of(f, left);
    return f.integer(f.CreateSub(later, utc_of(f, right)));
  };
  if (left->is(Tag::kTimestamp) || right->is(Tag::kTimestamp)) return by_instants()->payload;
  const Refs a = opened(f, left, BuiltForm::kZoned)->items;
  const Refs b = opened(f, right, BuiltForm::kZoned)->items;
  const auto by_walls = [&] {
    return f.integer(f.CreateSub(a[kWallPart]->payload, b[kWallPart]->payload));
  };
  const Wire same_zone = f.CreateICmpEQ(a[kZonePart]->payload, b[kZonePart]->payload);
  return f.choose(same_zone, by_walls, by_instants)->payload;
}

Wire emit_built_order(Flow& f, llvm::CmpInst::Predicate predicate, Ref left, Ref right,
                      Flow::Path otherwise) {
  const bool is_equality = predicate == llvm::CmpInst::ICMP_EQ;
  for (const BuiltForm form : {BuiltForm::kClock, BuiltForm::kIpv4}) {
    if (!(has_form(left, form) && may_have_form(right, form)) &&
        !(has_form(right, form) && may_have_form(left, form))) {
      continue;
    }
    // Unlike things are unequal, which only CPython can tell.
    if (is_equality && !(left->spread && right->spread)) return nullptr;
    const Wire word = opened(f, left, form)->items[0]->payload;
    return f.CreateICmp(predicate, word, opened(f, right, form)->items[0]->payload);
  }
  const Wire difference = zoned_difference(f, left, right);
  if (difference == nullptr) return nullptr;
  if (!is_equality) return f.CreateICmp(predicate, difference, f.word(0));
  // A time in a fold or a gap equals none in another zone.
  const auto unequal = [&] { return f.boolean(f.getFalse()); };
  return f.choose(f.CreateIsNull(difference), otherwise, unequal, Odds::kUnlikely)->payload;
}

Ref emit_ip_address(Flow& f, const Instruction& call, const Refs& arguments) {
  if (!among(call.name, {Operation::kIpaddressIpAddress, Operation::kIpaddressIPv4Address}) ||
      arguments.size() != 1 || !call.keywords.empty() || arguments[0]->invariant ||
      !arguments[0]->is(Tag::kStr | Tag::kNone)) {
    return nullptr;
  }
  const Ref maker = f.literal(Value::library(call.name));
  const Ref number =
      apply(f, operation(Op::kCallLibrary, kIpv4Number), {arguments[0], maker}, {Tag::kInt});
  return spread_built(f, BuiltForm::kIpv4, {number});
}

Ref emit_in_network(Flow& f, Ref address, Ref network, Flow::Path otherwise) {
  if (!has_form(address, BuiltForm::kIpv4) || !network->is(Tag::kBuilt) || network->spread)
    return nullptr;
  const Wire answer =
      f.call("ipv4_is_in", {address->items[0]->payload, network->tag, network->payload});
  const auto known = [&] { return f.boolean(f.CreateIsNotNull(answer)); };
  return f.choose(f.CreateIsNotNeg(answer), known, otherwise, Odds::kLikely);
}

}  // namespace chunkwise::codegen

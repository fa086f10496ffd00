import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.hc.core5.http.Header;
import org.apache.hc.core5.http.HttpHost;
import org.apache.hc.core5.http.message.BasicHeader;
import org.opensearch.client.opensearch.OpenSearchClient;
import org.opensearch.client.opensearch._types.FieldValue;
import org.opensearch.client.opensearch._types.OpenSearchException;
import org.opensearch.client.opensearch._types.aggregations.Aggregate;
import org.opensearch.client.opensearch._types.aggregations.Aggregation;
import org.opensearch.client.opensearch._types.aggregations.CalendarInterval;
import org.opensearch.client.opensearch.core.search.Hit;
import org.opensearch.client.opensearch.core.search.Pit;
import org.opensearch.client.opensearch.core.search.SearchResult;
import org.opensearch.client.transport.httpclient5.ApacheHttpClient5TransportBuilder;

/**
 * OpenSearch's Java client, on the shop in products.sql. It throws if a response lacks a member that
 * the API's specification requires.
 */
@SuppressWarnings("rawtypes")
public class WithOpenSearch {
    static final String INDEX = "products";
    static OpenSearchClient client;

    public static void main(String[] arguments) throws Exception {
        var host = HttpHost.create(System.getenv("SNAPDEX_HTTP").split(",")[0]);
        Header[] headers = {new BasicHeader("Authorization", "Bearer " + System.getenv("SNAPDEX_SEARCH_KEY"))};
        try (var transport = ApacheHttpClient5TransportBuilder.builder(host).setDefaultHeaders(headers).build()) {
            client = new OpenSearchClient(transport);
            describe();
            search();
            aggregate();
            page();
        }
    }

    static void describe() throws Exception {
        expect(true, client.ping().value());
        expect("opensearch", client.info().version().distribution());
        expect(client.info().clusterName(), client.cluster().health().clusterName());
        expect(true, client.indices().exists(it -> it.index(INDEX)).value());
        var index = client.indices().get(it -> it.index(INDEX)).result().get(INDEX);
        expect(3, index.settings().index().numberOfShards());
        expect(true, index.mappings().properties().get("price").isScaledFloat());
        var fields = client.fieldCaps(it -> it.index(INDEX).fields("b*")).fields();
        expect(true, fields.get("brand").get("keyword").aggregatable());
        expect(INDEX, client.cat().indices().valueBody().get(0).index());
    }

    static void search() throws Exception {
        expect(2500L, client.count(it -> it.index(INDEX)).count());
        expect(List.of("3"), ids(client.search(it -> it.index(INDEX)
            .query(q -> q.match(m -> m.field("name").query(FieldValue.of("cafe")))), Map.class)));
        var many = client.msearch(it -> it.searches(one -> one.header(h -> h.index(INDEX)).body(b -> b.size(1))), Map.class);
        expect(List.of("1"), ids(many.responses().get(0).result()));
        expect("Birch", client.get(it -> it.index(INDEX).id("2"), Map.class).source().get("brand"));
        expect(false, client.get(it -> it.index(INDEX).id("0"), Map.class).found());
        var rows = client.mget(it -> it.index(INDEX).ids("1", "0"), Map.class).docs();
        expect(List.of(true, false), rows.stream().map(row -> row.result().found()).toList());
        try {
            client.search(it -> it.index("nothing"), Map.class);
            throw new AssertionError("a missing index was searched");
        } catch (OpenSearchException error) {
            expect("index_not_found_exception", error.error().type());
        }
    }

    static void aggregate() throws Exception {
        expect("Cobble", result(Aggregation.of(a -> a.terms(it -> it.field("brand")))).sterms().buckets().array().get(0).key());
        expect(5.0, result(Aggregation.of(a -> a.terms(it -> it.field("price")))).dterms().buckets().array().get(0).key());
        expect(2498L, result(Aggregation.of(a -> a.terms(it -> it.field("in_stock")))).lterms().buckets().array().get(0).docCount());
        expect(12715.5, result(Aggregation.of(a -> a.stats(it -> it.field("price")))).stats().sum());
        var months = Aggregation.of(a -> a.dateHistogram(it -> it.field("listed").calendarInterval(CalendarInterval.Month)));
        expect(3, result(months).dateHistogram().buckets().array().size());
    }

    static void page() throws Exception {
        var pin = client.createPit(it -> it.index(INDEX).keepAlive(t -> t.time("10m"))).pitId();
        expect(List.of("2500"), ids(client.search(it -> it.pit(new Pit.Builder().id(pin).build())
            .sort(s -> s.field(f -> f.field("_id"))).searchAfter(FieldValue.of("2499")), Map.class)));
        expect(true, client.deletePit(it -> it.pitId(pin)).pits().get(0).successful());

        var seen = new ArrayList<String>();
        SearchResult<Map> page = client.search(it -> it.index(INDEX).size(999).scroll(t -> t.time("10m")), Map.class);
        while (seen.addAll(ids(page))) {
            var id = page.scrollId();
            page = client.scroll(it -> it.scrollId(id).scroll(t -> t.time("10m")), Map.class);
        }
        expect(2500, seen.size());
        var last = page.scrollId();
        expect(1, client.clearScroll(it -> it.scrollId(last)).numFreed());
    }

    static Aggregate result(Aggregation aggregation) throws Exception {
        return client.search(it -> it.index(INDEX).aggregations("a", aggregation), Map.class).aggregations().get("a");
    }

    static List<String> ids(SearchResult<Map> response) {
        return response.hits().hits().stream().map(Hit::id).toList();
    }

    static void expect(Object expected, Object found) {
        if (!Objects.equals(expected, found)) {
            throw new AssertionError("expected " + expected + ", but got " + found);
        }
    }
}

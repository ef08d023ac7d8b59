package io.postrider.script;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.core.handler.TaskResult;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** Generated handlers store a value that cannot be restored. The run itself must fail, however the source text hides that. */
class EscapeAnalysisTest {
    private static final int PROGRAM_COUNT = Integer.getInteger("programCount", 400);

    /** A space may be replaced by any separator. */
    private static final List<String> UNSTORABLE_VALUES = """
            ( ) => 1
            é => é
            function ( ) { }
            function * ( ) { }
            { catch ( ) { } }
            { if ( ) { } }
            { 'quoted' ( ) { } }
            { get value ( ) { return 1 ; } }
            { get while ( ) { return 1 ; } }
            /a/
            n && /'/g
            new RegExp ( 'a' )
            new TextDecoder
            [ 1 ] . values ( )
            [ 1 ] . values ?. ( )
            [ 1 ] [ 'values' ] ?. ( )
            Array . prototype . keys . call ( [ ] )
            'a' . matchAll ( 'a' )
            [ 1 ] . map ( function self ( ) { return self ; } )
            [ ] . reduce ( ( sum ) => sum , ( ) => 1 )
            [ ] . reduce ( ( sum ) => sum , /a/ )
            [ 1 ] . map ( function ( ) { return this ; } , /a/ )
            Array . from ( [ 1 ] , function ( ) { return this ; } , [ ] . keys ( ) )
            [ 1 ] . map ( Object )
            Object . call ( null , 1 )
            new ( String ) ( 'a' )
            ( text = Object , text ( 1 ) )
            ( text = Number , new text ( 1 ) )
            new n . constructor ( 1 )
            b . constructor ( 1 )
            b . valueOf . call ( 1 )
            [ ] . concat . apply ( 1 )
            new ArrayBuffer ( 1 , { 'maxByteLength' : 2 } )
            Array . of `text`
            Object . create ( { } )""".lines().toList();

    private static final List<String> ASSIGNMENTS = """
            b . value = VALUE ;
            b . value = [ VALUE ] ;
            b . value = n ? VALUE : 0 ;
            b . value = { ... { key : VALUE } } ;
            const local = VALUE ; b . value = { local } ;
            const create = ( ) => ( VALUE ) ; b . value = create ( ) ;
            [ 1 ] . forEach ( ( ) => { b . value = VALUE ; } ) ;
            for ( const element of [ VALUE ] ) b . value = element ;
            text = `${ typeof ( b . value = VALUE ) }` ;
            text = `${ `${ typeof ( b . value = VALUE ) }` }` ;""".lines().toList();

    /** Statements whose quotes, slashes and brackets can mislead a scanner. */
    private static final List<String> HARMLESS_STATEMENTS = """
            n = n / 1 ;
            n = ( n ) / 1 ;
            n = n++ / 1 ;
            n = [ n ] [ 0 ] / 1 ;
            n = { return : n } . return / 1 ;
            n = '1' / 1 ;
            switch ( n ) { case 0 : { if ( n ) { } } }
            try { if ( n ) { } } catch ( error ) { while ( n > 1 ) { } }
            { function twice ( ) { } twice ( ) ; }
            if ( n ) /'/ . test ( text ) ;
            if ( n ) /[/"]/ . test ( text ) ;
            n = + /`/ . test ( '`' ) ;
            text = typeof /\\/*/ . source ;
            text = '//' + "/*" ;
            text = '\\\\' + '\\'' ;
            text = `'${ n }"` ;
            text = `${ '`' }` ;
            text = `${ '}' }'` ;
            text = `\\${'` ;""".lines().toList();

    private static final List<String> SEPARATORS = List.of(" ", " ", " ", " ", " ", " ", " /* ' */ ", " /*/ ` */ ");

    @Test
    void runThatStoresAnUnstorableValueFails() {
        List<String> missedPrograms = new ArrayList<>();
        for (int seed = 0; seed < PROGRAM_COUNT; seed++) {
            SplittableRandom random = new SplittableRandom(seed);
            String value = UNSTORABLE_VALUES.get(seed % UNSTORABLE_VALUES.size());
            String statements =
                    generateStatements(random, drawElement(random, ASSIGNMENTS).replace("VALUE", value));
            // The next run removes the value, so no commit can see it.
            TaskResult result = runTwice(statements);
            if (!(result instanceof TaskResult.Failed failure
                    && failure.message().contains("cannot encode"))) {
                missedPrograms.add(statements);
            }
        }
        assertThat(missedPrograms).isEmpty();
    }

    @Test
    void assignmentToAPrimitiveFailsTheRun() {
        assertThat(runTwice("b.value = Object.assign(n, {});"))
                .isInstanceOfSatisfying(
                        TaskResult.Failed.class,
                        failure -> assertThat(failure.message()).contains("the target of Object.assign is 1"));
        assertThat(runTwice("Object.assign(b, { value: 1 }, null, 'a').value.toFixed();"))
                .isNotInstanceOf(TaskResult.Failed.class);
    }

    /** Only a check after each run could see the excessive size that the second run removes. */
    @Test
    void harmlessCodeIsNotCheckedAfterEachRun() {
        for (int seed = 0; seed < PROGRAM_COUNT / 4; seed++) {
            String statements = generateStatements(new SplittableRandom(seed), "b . value = new Array ( 1e9 ) ;");
            assertThat(runTwice(statements).completedCount()).as(statements).isPositive();
        }
    }

    private static TaskResult runTwice(String statements) {
        try (TestGroup group = new TestGroup("""
                { onMessage({ body }, { briefcase: b }) {
                  let n = 1, text = '';
                  if (body === 0) { %s } else delete b.value;
                } }""".formatted(statements))) {
            return group.handle(0, 1);
        }
    }

    private static String generateStatements(SplittableRandom random, String statement) {
        StringBuilder text = new StringBuilder();
        String statements = String.join(
                " ", drawElement(random, HARMLESS_STATEMENTS), statement, drawElement(random, HARMLESS_STATEMENTS));
        for (String token : statements.split(" ", -1)) {
            text.append(token).append(drawElement(random, SEPARATORS));
            // A line break after other tokens could insert a semicolon.
            if (token.matches("[=(;]") && random.nextInt(8) == 0) {
                text.append("// \" /*\n");
            }
        }
        return text.toString();
    }

    private static String drawElement(SplittableRandom random, List<String> elements) {
        return elements.get(random.nextInt(elements.size()));
    }
}

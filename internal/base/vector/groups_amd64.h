// Both decoders keep the place of the next eight codes in R8 and those at hand in R14, a code's size in R10, the least
// code's layout in R11, the next group's bytes in SI and the last place for them in R13. R15 is the complement of a mask
// that takes a code from R14 as an offset among the layouts.
#define BEGIN(layouts) \
	MOVBLZX Groups_CodeBits(AX), R10   \
	MOVBLZX Groups_Least(AX), R11      \
	ANDL    $(const_widthCodes-1), R11 \
	SHLL    $8, R11                    \
	LEAQ    layouts, BX                \
	ADDQ    BX, R11                    \
	MOVQ    $-256, R15                 \
	SHLXQ   R10, R15, R15              \
	ORQ     $255, R15                  \
	ADDQ    R8, SI                     \
	ADDQ    R8, R13

#define CODES \
	MOVQ (R8), R14 \
	SHLQ $8, R14   \
	ADDQ R10, R8   \
	MOVL $8, R9

// LAYOUT sets BX to the offset of the next group's layout.
#define LAYOUT \
	ANDNQ R14, R15, BX \
	SHRXQ R10, R14, R14

// NEXT goes on to the next group, if there is one within the limit.
#define NEXT(eight, loop, bytes) \
	ADDQ bytes, DI \
	SUBQ $16, CX   \
	JLE  last      \
	CMPQ SI, R13   \
	JA   done      \
	DECL R9        \
	JNZ  loop      \
	JMP  eight

// END gives back the whole bytes that the last group lacks.
#define END(width) \
last:                                      \
	IMULQ width(R11)(BX*1), CX             \
	ADDQ  $7, CX                           \
	SARQ  $3, CX                           \
	ADDQ  CX, SI                           \
done:                                      \
	VZEROUPPER

// STRIDE spreads the bytes to prefetch over a leaf's sixteen groups, or takes a cache line for each group.
#define STRIDE \
	MOVQ    (Groups_Ahead+8)(AX), AX \
	TESTQ   AX, AX                   \
	CMOVQEQ SI, R12                  \
	ADDQ    $15, AX                  \
	SHRQ    $4, AX                   \
	MOVL    $64, R14                 \
	CMPQ    AX, R14                  \
	CMOVQGT R14, AX
